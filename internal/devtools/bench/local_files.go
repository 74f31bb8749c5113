package bench

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	smallFileCount = 256
	smallFileSize  = 64 << 10
	writeCallSize  = 4 << 10
)

// localFile keeps its content in memory, because generating it is slower than a warm read.
type localFile struct {
	path    string
	content []byte
}

func newLocalFile(path string, header contentHeader) localFile {
	content := make([]byte, header.Size)
	_, _ = io.ReadFull(header.newReader(), content) // The reader has exactly that size.
	return localFile{path: path, content: content}
}

// writePages saves the file in calls of writeCallSize, and returns how long they took without the close.
func (f localFile) writePages() (writeDuration time.Duration, err error) {
	file, err := os.Create(f.path)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	startTime := time.Now()
	for page := range slices.Chunk(f.content, writeCallSize) {
		if _, err := file.Write(page); err != nil {
			return 0, err
		}
	}
	return time.Since(startTime), nil
}

// verifyBytes reads and compares the file. It avoids package os, whose open makes five more system calls.
func (f localFile) verifyBytes(buffer []byte) (err error) {
	descriptor, err := retryInterrupted(func() (int, error) { return unix.Open(f.path, unix.O_RDONLY|unix.O_CLOEXEC, 0) })
	if err != nil {
		return &os.PathError{Op: "open", Path: f.path, Err: err}
	}
	defer func() { err = errors.Join(err, unix.Close(descriptor)) }()
	for offset := 0; offset < len(f.content); {
		length, err := retryInterrupted(func() (int, error) { return unix.Read(descriptor, buffer) })
		if err != nil {
			return &os.PathError{Op: "read", Path: f.path, Err: err}
		}
		if length == 0 || !bytes.HasPrefix(f.content[offset:], buffer[:length]) {
			return fmt.Errorf("%w: %s differs in the block at offset %d", errTorn, f.path, offset)
		}
		offset += length
	}
	return nil
}

func retryInterrupted(call func() (int, error)) (int, error) {
	for {
		if result, err := call(); !errors.Is(err, unix.EINTR) {
			return result, err
		}
	}
}

// smallFileSet is smallFileCount files in one directory. Its methods are localOperations.
type smallFileSet struct {
	directory *os.File
	files     [smallFileCount]localFile
}

func createSmallFiles(directory string, runID uint64) (set *smallFileSet, err error) {
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	set = &smallFileSet{}
	var writers errgroup.Group
	for index := range set.files {
		header := contentHeader{RunID: runID, FileID: uint64(index), Size: smallFileSize}
		set.files[index] = newLocalFile(filepath.Join(directory, fmt.Sprintf("texture%d_color.tx", index)), header)
		writers.Go(func() error {
			_, err := set.files[index].writePages()
			return err
		})
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	set.directory, err = os.Open(directory)
	return set, err
}

// statFileSystem is the floor of the other operations: the kernel never caches its answer.
func (s *smallFileSet) statFileSystem(int, []byte) error {
	_, err := retryInterrupted(func() (int, error) { return 0, unix.Fstatfs(int(s.directory.Fd()), &unix.Statfs_t{}) })
	return err
}

func (s *smallFileSet) statFile(index int, _ []byte) error {
	info, err := os.Stat(s.files[index].path)
	if err == nil && info.Size() != smallFileSize {
		return fmt.Errorf("%w: %s has size %d, expected %d", errTorn, s.files[index].path, info.Size(), smallFileSize)
	}
	return err
}

func (s *smallFileSet) statMissingFile(index int, _ []byte) error {
	path := s.files[index].path + ".missing"
	if _, err := os.Stat(path); !isNotExist(err) {
		return errors.Join(fmt.Errorf("stat %s: expected ENOENT", path), err)
	}
	return nil
}

func (s *smallFileSet) readFile(index int, buffer []byte) error {
	return s.files[index].verifyBytes(buffer)
}
