package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	patternCallSize = 256 << 10
	patternPageSize = 4 << 10
	streamFileSize  = 32 << 20
	seekFileSize    = 128 << 20
)

type patternsWorkload func(*patternsRun, context.Context) error

var patternsWorkloads = map[string]patternsWorkload{
	"forward":          newFileWorkload(streamFileSize, false, listStride(0, patternCallSize, patternCallSize, 128)),
	"backward":         newFileWorkload(streamFileSize, false, listStride(streamFileSize-patternCallSize, -patternCallSize, patternCallSize, 128)),
	"stride":           newFileWorkload(seekFileSize, false, listStride(5000, 2_000_000, 100_000, 64)),
	"stride-backward":  newFileWorkload(seekFileSize, false, listStride(seekFileSize-1<<20, -2<<20, core.BlockSize, 64)),
	"interleaved":      newFileWorkload(2*streamFileSize, false, listInterleavedStreams(4, streamFileSize/2)),
	"random":           newFileWorkload(seekFileSize, false, listRandomPages(32)),
	"mapped-random":    newFileWorkload(seekFileSize, true, listRandomPages(32)),
	"mapped-forward":   newFileWorkload(streamFileSize, true, listStride(0, patternCallSize, patternCallSize, 128)),
	"mapped-middle":    newFileWorkload(seekFileSize, true, listStride(streamFileSize+25*patternPageSize, patternCallSize, patternCallSize, 128)),
	"sparse":           (*patternsRun).measureSparseFile,
	"frames":           newFramesWorkload(1, listAll),
	"frames-reverse":   newFramesWorkload(-1, listAll),
	"frames-every-24":  newFramesWorkload(24, listAll),
	"frames-headers":   newFramesWorkload(1, func(int64) []byteRange { return []byteRange{{0, patternPageSize}} }),
	"frames-parts":     newFramesWorkload(1, listImageParts),
	"frames-first":     (*patternsRun).measureFirstFrame,
	"held-beside-cold": (*patternsRun).measureHeldFile,
	"cold-beside-play": (*patternsRun).measureReadsBesidePlayer,
	LoopWorkload:       (*patternsRun).measureLoop,
}

func listStride(start, step, length int64, count int) (ranges []byteRange) {
	for index := range int64(count) {
		ranges = append(ranges, byteRange{start + index*step, length})
	}
	return ranges
}

func listInterleavedStreams(streamCount int, streamLength int64) (ranges []byteRange) {
	for offset := int64(0); offset < streamLength; offset += patternCallSize {
		ranges = append(ranges, listStride(offset, streamLength, patternCallSize, streamCount)...)
	}
	return ranges
}

func listRandomPages(count int) (ranges []byteRange) {
	for _, page := range rand.New(rand.NewPCG(1, 1)).Perm(seekFileSize / patternPageSize)[:count] {
		ranges = append(ranges, byteRange{int64(page) * patternPageSize, patternPageSize})
	}
	return ranges
}

func listAll(size int64) []byteRange {
	ranges := listStride(0, patternCallSize, patternCallSize, int(size/patternCallSize))
	return append(ranges, byteRange{size - size%patternCallSize, size % patternCallSize})
}

// listImageParts returns a header, a trailing index and a tenth of the scan lines.
func listImageParts(size int64) []byteRange {
	return []byteRange{{0, patternPageSize}, {size - patternPageSize, patternPageSize}, {size / 2, size / 10}}
}

func newFileWorkload(size int64, isMapped bool, ranges []byteRange) patternsWorkload {
	return func(r *patternsRun, ctx context.Context) error {
		names, err := r.saveColdFiles(ctx, 1, func(int) (string, int64) { return "data", size })
		if err != nil {
			return err
		}
		return r.measureRead(ctx, r.name, func() (int64, error) {
			if !isMapped {
				return r.verifyParts(0, names[0], ranges)
			}
			return r.useRemoteFile(0, names[0], func(file *os.File) (int64, error) {
				mapping, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ, unix.MAP_SHARED)
				if err != nil {
					return 0, err
				}
				byteCount, err := verifyRanges(bytes.NewReader(mapping), r.getHeader(names[0]), ranges)
				return byteCount, errors.Join(err, unix.Munmap(mapping))
			})
		})
	}
}

func (r *patternsRun) measureSparseFile(ctx context.Context) error {
	const name, extentCount, extentDistance = "sparse", 64, 16 << 20
	extents := listStride(0, extentDistance, core.BlockSize, extentCount)
	random := rand.New(rand.NewPCG(1, 1))
	for index := range extents { // Irregular extents are no stride.
		extents[index].offset += random.Int64N(3)*core.MaxChunkSize + random.Int64N(4)*core.BlockSize
	}
	r.sizesByName[name] = extentCount * extentDistance
	file, err := createUnpolledFile(r.getWriterPath(name))
	if err != nil {
		return err
	}
	for _, extent := range extents {
		_, writeErr := file.WriteAt(r.getHeader(name).generateRange(extent), extent.offset)
		err = errors.Join(err, writeErr)
	}
	if err := errors.Join(err, file.Close(), r.waitForSaves(ctx)); err != nil {
		return err
	}
	return r.measureRead(ctx, r.name, func() (int64, error) {
		return r.useRemoteFile(0, name, func(file *os.File) (int64, error) { return verifyExtents(file, r.getHeader(name), extents) })
	})
}

// verifyExtents reads what SEEK_DATA reports, as cp and tar do. That is the written extents, in order, and may include zeros.
func verifyExtents(file *os.File, header contentHeader, written []byteRange) (byteCount int64, err error) {
	for end := int64(0); len(written) > 0; {
		start, err := file.Seek(end, unix.SEEK_DATA)
		if err == nil {
			end, err = file.Seek(start, unix.SEEK_HOLE)
		}
		if err != nil {
			return 0, fmt.Errorf("seek the extent at offset %d: %w", written[0].offset, err)
		}
		actual, expected := make([]byte, end-start), make([]byte, end-start)
		if _, err := file.ReadAt(actual, start); err != nil {
			return 0, err
		}
		for ; len(written) > 0 && start <= written[0].offset && written[0].offset+written[0].length <= end; written = written[1:] {
			copy(expected[written[0].offset-start:], header.generateRange(written[0]))
		}
		if !bytes.Equal(actual, expected) {
			return 0, fmt.Errorf("%w: the extent from offset %d to %d differs", errTorn, start, end)
		}
		byteCount += end - start
	}
	return byteCount, nil
}

func (r *patternsRun) saveFrames(ctx context.Context, count, step int, minSize, maxSize int64) ([]string, error) {
	random := rand.New(rand.NewPCG(1, 1))
	return r.saveColdFiles(ctx, count, func(index int) (string, int64) {
		return fmt.Sprintf("beauty.%04d.exr", 5001+index*step), minSize + random.Int64N(maxSize-minSize+1)
	})
}

// newFramesWorkload reads ranges of 48 frames of about 2 MB, whose numbers differ by step.
func newFramesWorkload(step int, listRanges func(size int64) []byteRange) patternsWorkload {
	return func(r *patternsRun, ctx context.Context) error {
		names, err := r.saveFrames(ctx, 48, step, 1_600_000, 2_400_000)
		if err != nil {
			return err
		}
		return r.measureRead(ctx, r.name, func() (totalCount int64, err error) {
			for _, name := range names {
				byteCount, err := r.verifyParts(0, name, listRanges(r.sizesByName[name]))
				if err != nil {
					return 0, err
				}
				totalCount += byteCount
			}
			return totalCount, nil
		})
	}
}

// measureFirstFrame is the worst case for read-ahead: a reader of only the first frame of a shot.
func (r *patternsRun) measureFirstFrame(ctx context.Context) error {
	names, err := r.saveFrames(ctx, 24, 1, MeanFrameSize, MeanFrameSize)
	if err != nil {
		return err
	}
	return r.measureRead(ctx, r.name, func() (int64, error) { return r.verifyFiles(0, names[:1]) })
}

// probeDuringLoad calls probe five times, after load has had a second to fill the queues, and reports the median and the slowest call.
func (r *patternsRun) probeDuringLoad(ctx context.Context, load func() error, probe func(index int) error) error {
	const probeCount = 5
	var loads errgroup.Group
	loads.Go(load)
	err := core.Sleep(ctx, time.Second)
	durations := make([]time.Duration, probeCount)
	for index := 0; index < probeCount && err == nil; index++ {
		startTime := time.Now()
		err = probe(index)
		durations[index] = time.Since(startTime)
	}
	err = errors.Join(err, loads.Wait())
	slices.Sort(durations)
	r.addFigure(r.name+": median", durations[probeCount/2].Seconds(), "s")
	r.addFigure(r.name+": slowest", durations[probeCount-1].Seconds(), "s")
	return err
}

// measureHeldFile times reads of files that the remote site holds, on a mount with 256 readers of cold files.
func (r *patternsRun) measureHeldFile(ctx context.Context) error {
	const readerCount, coldSize, heldSize, heldCount = 256, 2_000_000, 250_000, 5
	random := rand.New(rand.NewPCG(1, 1))
	names, err := r.saveColdFiles(ctx, readerCount, func(int) (string, int64) { return fmt.Sprintf("%xz", random.Uint64()), coldSize })
	if err != nil {
		return err
	}
	getHeldName := func(index int) string { return "held-" + string(rune('z'-index)) }
	for index := range heldCount {
		name := getHeldName(index)
		r.sizesByName[name] = heldSize
		if _, err := writeContent(r.getClientPath(1, name), r.getHeader(name)); err != nil {
			return err
		}
	}
	verifyFile := func(name string) error {
		_, err := r.verifyFiles(0, []string{name})
		return err
	}
	return r.probeDuringLoad(ctx, func() error { return runForEachName(ctx, names, readerCount, verifyFile) },
		func(index int) error { return verifyFile(getHeldName(index)) })
}

// measureReadsBesidePlayer times cold pages at one mount while another plays frames that fill the link.
func (r *patternsRun) measureReadsBesidePlayer(ctx context.Context) error {
	frames, err := r.saveFrames(ctx, 48, 1, MeanFrameSize, MeanFrameSize)
	if err != nil {
		return err
	}
	names, err := r.saveColdFiles(ctx, 1, func(int) (string, int64) { return "texture", streamFileSize })
	if err != nil {
		return err
	}
	playFrames := func() error {
		return r.measureRead(ctx, r.name+": player", func() (int64, error) { return r.verifyFiles(0, frames) })
	}
	return r.probeDuringLoad(ctx, playFrames, func(index int) error {
		_, err := r.verifyParts(1, names[0], []byteRange{{int64(index+1) * core.MaxChunkSize, patternPageSize}})
		return err
	})
}

// measureLoop plays a third more than the site's cache holds. Each pass uses another mount, so only that cache helps.
func (r *patternsRun) measureLoop(ctx context.Context) error {
	configuration := r.target.DevCluster.Config()
	var cacheSize int64
	for _, volume := range configuration.ListNodes(configuration.Sites[1].ID, config.RoleVolume) {
		cacheSize += int64(volume.CacheSize)
	}
	names, err := r.saveFrames(ctx, int(cacheSize*4/3/MeanFrameSize)+1, 1, MeanFrameSize, MeanFrameSize)
	for pass := 0; pass < PatternsMountCount && err == nil; pass++ {
		err = r.measureRead(ctx, fmt.Sprint(r.name, ", pass ", pass+1), func() (int64, error) { return r.verifyFiles(pass, names) })
	}
	return err
}
