package store

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	directoryCount  = 256
	temporarySuffix = ".tmp"
)

// FileStore has the methods of Store, and keeps each copy in a file of its own.
type FileStore struct {
	fileSystem vfs.FS
	directory  string
	mutexes    [1 << 12]sync.Mutex
	byteCount  atomic.Int64
	chunkCount atomic.Int64
}

// OpenFileStore opens or creates a FileStore. It reads the header of every copy.
func OpenFileStore(fileSystem vfs.FS, directory string) (*FileStore, error) {
	s := &FileStore{fileSystem: fileSystem, directory: directory}
	for index := range directoryCount {
		if err := s.loadDirectory(s.getDirectory(index)); err != nil {
			return nil, err
		}
	}
	return s, errors.Join(syncDirectory(fileSystem, directory), syncDirectory(fileSystem, fileSystem.PathDir(directory)))
}

func (s *FileStore) loadDirectory(directory string) error {
	if err := s.fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	names, err := s.fileSystem.List(directory)
	for _, name := range names {
		path := s.fileSystem.PathJoin(directory, name)
		if strings.HasSuffix(name, temporarySuffix) {
			err = errors.Join(err, s.fileSystem.Remove(path))
		} else if info, _, readErr := s.readFile(path, 0, 0); readErr == nil {
			s.byteCount.Add(info.getRecordSize())
			s.chunkCount.Add(1)
		}
	}
	return err
}

func (s *FileStore) getDirectory(index int) string {
	return s.fileSystem.PathJoin(s.directory, fmt.Sprintf("%02x", index))
}

func (s *FileStore) getPath(id core.ChunkID) string {
	return s.fileSystem.PathJoin(s.getDirectory(int(id[0])), id.String())
}

func (s *FileStore) lockChunk(id core.ChunkID) (unlock func()) {
	mutex := &s.mutexes[(int(id[0])<<8|int(id[1]))%len(s.mutexes)]
	mutex.Lock()
	return mutex.Unlock
}

func (s *FileStore) readFile(path string, offset, length int) (Info, core.Blocks, error) {
	file, err := s.fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Info{}, core.Blocks{}, core.Errorf(core.KindChunkMissing, "no copy at %s", path)
	} else if err != nil {
		return Info{}, core.Blocks{}, err
	}
	defer file.Close()
	encoded := make([]byte, recordHeaderSize)
	byteCount, _ := file.ReadAt(encoded, 0)
	var header recordHeader
	if err := decodeFixed(encoded[:byteCount], &header); err != nil || length == 0 {
		return header.Info, core.Blocks{}, err
	}
	blocks, err := readRecord(file, 0, header.Info, offset, length)
	return header.Info, blocks, err
}

// GetInfo is like Store.GetInfo.
func (s *FileStore) GetInfo(id core.ChunkID) (Info, error) {
	info, _, err := s.readFile(s.getPath(id), 0, 0)
	return info, err
}

// Read is like Store.Read.
func (s *FileStore) Read(id core.ChunkID, offset, length int) (core.Blocks, error) {
	_, blocks, err := s.readFile(s.getPath(id), offset, length)
	return blocks, err
}

func writeRecord(file vfs.File, position int64, info Info, content core.Blocks) error {
	prefix := append(encodeFixed(nil, recordHeader{Magic: recordMagic, Info: info}), content.Table...)
	if _, err := file.WriteAt(prefix, position); err != nil {
		return err
	}
	_, err := file.WriteAt(content.Data, position+int64(len(prefix)))
	return err
}

// Put is like Store.Put.
func (s *FileStore) Put(info Info, content core.Blocks) error {
	defer s.lockChunk(info.ID)()
	existing, err := s.GetInfo(info.ID)
	isNew := err != nil
	if !isNew {
		if info, err = info.mergeWith(existing); err != nil {
			return err
		}
	}
	path := s.getPath(info.ID)
	file, err := s.fileSystem.Create(path+temporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(writeRecord(file, 0, info, content), file.SyncData(), file.Close()); err != nil {
		return errors.Join(err, s.fileSystem.Remove(path+temporarySuffix))
	}
	if err := s.fileSystem.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	if isNew {
		s.byteCount.Add(info.getRecordSize())
		s.chunkCount.Add(1)
	}
	return syncDirectory(s.fileSystem, s.fileSystem.PathDir(path))
}

// Delete is like Store.Delete, but a power loss may undo it.
func (s *FileStore) Delete(deletions []Deletion) error {
	var err error
	for _, deletion := range deletions {
		unlock := s.lockChunk(deletion.ID)
		if info, infoErr := s.GetInfo(deletion.ID); infoErr == nil && deletion.Condition(info.Stamp) {
			err = errors.Join(err, s.fileSystem.Remove(s.getPath(deletion.ID)))
			s.byteCount.Add(-info.getRecordSize())
			s.chunkCount.Add(-1)
		}
		unlock()
	}
	return err
}

// List is like Store.List.
func (s *FileStore) List(after []byte, limit int) ([]Info, error) {
	var infos []Info
	firstIndex := 0
	if len(after) > 0 {
		firstIndex = int(after[0])
	}
	for index := firstIndex; index < directoryCount && len(infos) < limit; index++ {
		names, err := s.fileSystem.List(s.getDirectory(index))
		if err != nil {
			return nil, err
		}
		slices.Sort(names)
		for _, name := range names {
			if len(infos) == limit || name <= hex.EncodeToString(after) || strings.HasSuffix(name, temporarySuffix) {
				continue
			}
			if info, _, err := s.readFile(s.fileSystem.PathJoin(s.getDirectory(index), name), 0, 0); err == nil {
				infos = append(infos, info)
			}
		}
	}
	return infos, nil
}

// GetUsage is like Store.GetUsage.
func (s *FileStore) GetUsage() Usage {
	return Usage{Bytes: s.byteCount.Load(), ChunkCount: s.chunkCount.Load()}
}

// Close is like Store.Close.
func (s *FileStore) Close() error { return nil }
