package bench

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// PatternsMountCount is the number of clients that the remote site needs.
	PatternsMountCount = 3
	// LoopWorkload is not run by default, because it saves a third more than the site's cache holds.
	LoopWorkload = "loop"
	// readAheadDrainDuration lets read-ahead that the reader no longer needs arrive, so that it counts.
	readAheadDrainDuration = time.Second
)

// ListPatternsWorkloads returns the names that RunPatterns accepts, other than LoopWorkload.
func ListPatternsWorkloads() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(patternsWorkloads)), func(name string) bool { return name == LoopWorkload })
}

// patternsRun is one workload of RunPatterns.
type patternsRun struct {
	pathsRun
	name        string
	sizesByName map[string]int64
}

// RunPatterns runs the named workloads in turn. Each saves files at the first site of target, and
// reads and verifies them at the second, closed-loop.
func RunPatterns(ctx context.Context, target Target, names []string) (*PathsReport, error) {
	if target.DevCluster == nil || len(target.Sites) < 2 || len(target.Sites[1].Directories) < PatternsMountCount {
		return nil, core.Errorf(core.KindInvalid, "the workloads need a dev cluster of at least 2 sites, with %d mounts each", PatternsMountCount)
	}
	if index := slices.IndexFunc(names, func(name string) bool { return patternsWorkloads[name] == nil }); index >= 0 {
		return nil, core.Errorf(core.KindInvalid, "got the workload %q, expected %s or some of %v", names[index], LoopWorkload, ListPatternsWorkloads())
	}
	report := &PathsReport{}
	if err := (&pathsRun{target: target}).keepAtFirstSite(ctx); err != nil {
		return nil, err
	}
	for _, name := range names {
		root := fmt.Sprintf("%spatterns-%016x", coldRootPrefix, rand.Uint64())
		run := &patternsRun{pathsRun: pathsRun{PathsReport: report, target: target, root: root}, name: name, sizesByName: map[string]int64{}}
		ctx, cancel := context.WithTimeout(ctx, coldTimeout)
		err := target.createDirectories(ctx, map[string]int{root: 0})
		if err == nil {
			err = patternsWorkloads[name](run, ctx)
		}
		cancel()
		if err != nil {
			return nil, fmt.Errorf("workload %s: %w", name, err)
		}
	}
	return report, nil
}

// saveColdFiles saves count files, and returns their names once the remote site shows them.
func (r *patternsRun) saveColdFiles(ctx context.Context, count int, describeFile func(index int) (name string, size int64)) (names []string, err error) {
	const writerCount = 16
	for index := range count {
		name, size := describeFile(index)
		names, r.sizesByName[name] = append(names, name), size
	}
	if err := runForEachName(ctx, names, writerCount, func(name string) error {
		_, err := writeContent(r.getWriterPath(name), r.getHeader(name))
		return err
	}); err != nil {
		return nil, err
	}
	return names, r.waitForSaves(ctx)
}

// waitForSaves returns once the remote site shows all earlier saves of the first site.
func (r *patternsRun) waitForSaves(ctx context.Context) error {
	marker := fmt.Sprint("saved-", len(r.sizesByName))
	if err := os.Mkdir(r.getWriterPath(marker), directoryMode); err != nil {
		return err
	}
	return r.target.waitUntilVisible(ctx, filepath.Join(r.root, marker))
}

func (r *patternsRun) getHeader(name string) contentHeader {
	return r.newHeader(name, r.sizesByName[name])
}

func (r *patternsRun) getClientPath(clientIndex int, name string) string {
	return r.target.Sites[1].GetPath(clientIndex, filepath.Join(r.root, name))
}

// verifyFiles reads whole files in order at a client of the remote site, and returns their total size.
func (r *patternsRun) verifyFiles(clientIndex int, names []string) (byteCount int64, err error) {
	for _, name := range names {
		if _, err := verifyContent(r.getClientPath(clientIndex, name), r.getHeader(name)); err != nil {
			return 0, err
		}
		byteCount += r.sizesByName[name]
	}
	return byteCount, nil
}

// measureRead reports the duration of read, and the WAN bytes over the bytes that it returns.
func (r *patternsRun) measureRead(ctx context.Context, label string, read func() (byteCount int64, err error)) error {
	initialCount, err := r.countInboundBytes(ctx)
	if err != nil {
		return err
	}
	startTime := time.Now()
	byteCount, err := read()
	if err != nil {
		return err
	}
	r.addFigure(label, time.Since(startTime).Seconds(), "s")
	if err := core.Sleep(ctx, readAheadDrainDuration); err != nil {
		return err
	}
	finalCount, err := r.countInboundBytes(ctx)
	r.addFigure(label+": WAN bytes over bytes read", float64(finalCount-initialCount)/float64(byteCount), "x")
	return err
}

// byteRange is one read call.
type byteRange struct{ offset, length int64 }

// generateRange returns the bytes of h.newReader() in r.
func (h contentHeader) generateRange(r byteRange) []byte {
	var seed [contentHeaderSize]byte
	_, _ = io.ReadFull(h.newReader(), seed[:]) // A file is at least that long.
	block, _ := aes.NewCipher(seed[:])
	streamOffset := max(r.offset-contentHeaderSize, 0) / aes.BlockSize * aes.BlockSize
	counter := binary.BigEndian.AppendUint64(make([]byte, aes.BlockSize/2), uint64(streamOffset/aes.BlockSize))
	// data starts contentHeaderSize bytes before the key stream, at streamOffset within the file.
	data := append(seed[:], make([]byte, r.offset+r.length-streamOffset)...)
	cipher.NewCTR(block, counter).XORKeyStream(data[contentHeaderSize:], data[contentHeaderSize:])
	return data[r.offset-streamOffset:][:r.length]
}

// verifyRanges reads ranges from a file that was saved with header, and returns their total length.
func verifyRanges(file io.ReaderAt, header contentHeader, ranges []byteRange) (byteCount int64, err error) {
	for _, r := range ranges {
		data := make([]byte, r.length)
		if _, err := file.ReadAt(data, r.offset); err != nil {
			return 0, fmt.Errorf("read %d bytes at offset %d: %w", r.length, r.offset, err)
		}
		if !bytes.Equal(data, header.generateRange(r)) {
			return 0, fmt.Errorf("%w: the %d bytes at offset %d differ", errTorn, r.length, r.offset)
		}
		byteCount += r.length
	}
	return byteCount, nil
}

// useRemoteFile calls use with a file that is open at a client of the remote site.
func (r *patternsRun) useRemoteFile(clientIndex int, name string, use func(*os.File) (int64, error)) (int64, error) {
	file, err := os.Open(r.getClientPath(clientIndex, name))
	if err != nil {
		return 0, err
	}
	byteCount, err := use(file)
	return byteCount, errors.Join(err, file.Close())
}

func (r *patternsRun) verifyParts(clientIndex int, name string, ranges []byteRange) (int64, error) {
	return r.useRemoteFile(clientIndex, name, func(file *os.File) (int64, error) { return verifyRanges(file, r.getHeader(name), ranges) })
}
