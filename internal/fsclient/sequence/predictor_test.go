package sequence

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/fsclient/pattern"
)

const (
	testFileSize   = 1000
	testHeaderSize = 100
)

// recordingDirectory has every name at version 1, unless versionsByName has another version or zero.
type recordingDirectory struct {
	names          []string
	versionsByName map[string]uint64

	mutex   sync.Mutex
	fetched []string // A name has the suffix "-part" if only parts were fetched.
}

func (d *recordingDirectory) ListNames(_ context.Context, afterName string, limit int) []string {
	following := slices.DeleteFunc(slices.Clone(d.names), func(name string) bool { return name <= afterName })
	return following[:min(limit, len(following))]
}

func (d *recordingDirectory) LookUpVersions(_ context.Context, names []string) (versionIDs []uint64) {
	for _, name := range names {
		versionID, ok := d.versionsByName[name]
		if !ok {
			versionID = 1
		}
		versionIDs = append(versionIDs, versionID)
	}
	return versionIDs
}

func (d *recordingDirectory) FetchFiles(ctx context.Context, request FetchRequest) []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, name := range request.Names {
		if request.Parts != nil {
			name += "-part"
		}
		d.fetched = append(d.fetched, name)
	}
	return d.LookUpVersions(ctx, request.Names)
}

// testReader reads the files of one directory, in a synctest bubble.
type testReader struct {
	recordingDirectory
	t                   *testing.T
	maxWindow           int
	companions          *Companions
	predictorsByPattern map[string]*Predictor
}

func newTestReader(t *testing.T, maxWindow int) *testReader {
	return &testReader{t: t, maxWindow: maxWindow, companions: &Companions{}, predictorsByPattern: map[string]*Predictor{}}
}

func (r *testReader) getPredictor(name string) *Predictor {
	key := GetPattern(name)
	if r.predictorsByPattern[key] == nil {
		r.predictorsByPattern[key] = NewPredictor(r.t.Context(), &r.recordingDirectory, Windows{MaxBytes: 1 << 30, MaxFileCount: r.maxWindow}, key != "")
	}
	return r.predictorsByPattern[key]
}

// readFile reads only the header of a name that has the suffix "-part".
func (r *testReader) readFile(name string) Expectation {
	length := int64(testFileSize)
	name, isPartial := strings.CutSuffix(name, "-part")
	if isPartial {
		length = testHeaderSize
	}
	visit := Visit{Name: name, VersionID: r.LookUpVersions(r.t.Context(), []string{name})[0], Footprint: pattern.NewFootprint(testFileSize)}
	expected := r.companions.BeginFrame(r.getPredictor(name), visit)
	synctest.Wait()
	visit.RecordRead(pattern.Range{End: length})
	visit.RecordClose()
	return expected
}

// readFiles returns the names that have been fetched since its last call.
func (r *testReader) readFiles(names string) string {
	for name := range strings.FieldsSeq(names) {
		r.readFile(name)
	}
	synctest.Wait()
	defer func() { r.fetched = nil }()
	return strings.Join(r.fetched, " ")
}

func TestPredictions(t *testing.T) {
	const maxWindow = 3
	for _, test := range []struct{ name, read, expected string }{
		{name: "one frame", read: "v2.0001.exr"},
		{name: "consecutive frames", read: "v2.01.jp2 v2.02.jp2 v2.03.jp2", expected: "v2.03.jp2 v2.04.jp2 v2.05.jp2 v2.06.jp2"},
		{name: "no padding", read: "f7 f8", expected: "f9 f10 f11"},
		{name: "every second frame backward", read: "f09 f07 f05", expected: "f03 f01"},
		{name: "every hundredth frame", read: "f100 f200 f300", expected: "f400 f500 f600"},
		{name: "random frames", read: "f10 f50 f20 f23 f90"},
		{name: "two texture headers", read: "t.1001.tx-part t.1002.tx-part"},
		{name: "texture headers", read: "t.1001.tx-part t.1002.tx-part t.1003.tx-part", expected: "t.1004.tx-part t.1005.tx-part t.1006.tx-part"},
		{name: "headers and then whole frames", read: "f1-part f2-part f3-part f4 f5", expected: "f4-part f5-part f6-part f7-part f6 f7 f8"},
		{name: "whole frames and then headers", read: "f1 f2 f3-part f4-part f5-part", expected: "f3 f4 f5 f6 f7 f6-part f7-part f8-part"},
		{name: "each frame after its header", read: "f1-part f1 f2-part f2 f3-part f3", expected: "f3 f4 f5 f6"},
		{name: "two readers", read: "f10 f50 f11 f51 f12 f52", expected: "f12 f13 f14 f52 f53 f54 f15 f55"},
		{name: "a loop", read: "f1 f2 f3 f4 f5 f6 f1 f2", expected: "f3 f4 f5 f6 f7 f8 f9 f3 f4 f5"},
		{name: "directory order", read: "a b c d", expected: "d e f g"},
		{name: "sparse ascending names", read: "a g m"},
	} {
		synctest.Test(t, func(t *testing.T) {
			reader := newTestReader(t, maxWindow)
			reader.names = strings.Split("abcdefghijklmnop", "")
			require.Equal(t, test.expected, reader.readFiles(test.read), test.name)
		})
	}
}

func TestFramesThatChangedSinceTheirPredictionAreFetchedAgain(t *testing.T) {
	for _, predictedVersion := range []uint64{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			reader := newTestReader(t, 3)
			reader.versionsByName = map[string]uint64{"f3": predictedVersion, "f4": predictedVersion, "f5": predictedVersion}
			require.Equal(t, "f3 f4 f5", reader.readFiles("f1 f2"))
			clear(reader.versionsByName)
			require.Equal(t, "f4 f5 f6", reader.readFiles("f3"))
		})
	}
}

func TestCompanionIsPredictedWithTheFirstSequence(t *testing.T) {
	const maxWindow = 2
	synctest.Test(t, func(t *testing.T) {
		thumbnail, beauty, depth := newTestReader(t, maxWindow), newTestReader(t, maxWindow), newTestReader(t, maxWindow)
		thumbnail.companions, depth.companions = beauty.companions, beauty.companions
		require.False(t, thumbnail.readFile("other.01.exr").IsWhole)
		beauty.readFile("beauty.01.exr")
		require.True(t, depth.readFile("depth.01.exr").IsWhole)
		require.Empty(t, depth.readFiles(""), "a render task reads one frame of each AOV")
		require.True(t, beauty.readFile("beauty.02.exr").IsWhole)
		require.Equal(t, "depth.02.exr depth.03.exr", depth.readFiles(""))
		require.Empty(t, thumbnail.readFiles(""), "it was not read between two frames of the sequence")
	})
}

func TestSecondAOVOfAFrameFetchesTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := newTestReader(t, 2)
		for _, layer := range []string{"beauty", "depth", "normal", "specular"} {
			for number := range 10 * siblingPageLength {
				reader.names = append(reader.names, fmt.Sprintf("%s.%04d.exr", layer, number))
			}
		}
		require.Equal(t, "depth.0007.exr specular.0007.exr", reader.readFiles("beauty.0007.exr normal.0007.exr depth.0007.exr"))
	})
}

func TestWrongGuessOfAPlaybackIsNotRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := newTestReader(t, 2)
		reader.versionsByName = map[string]uint64{"a10": 0, "b70": 0, "short10": 0, "short34": 0}
		beginShot := func(name string) string {
			reader.readFile(name)
			reader.companions.PredictPlayback(reader.getPredictor(name), name)
			return reader.readFiles("")
		}
		require.Empty(t, beginShot("a50"), "it is not the first frame")
		require.Empty(t, beginShot("short11"))
		require.Equal(t, "a12 a13", beginShot("a11"))
		require.Empty(t, beginShot("b71"))
		require.Equal(t, "a14", reader.readFiles("a12"))
		require.Equal(t, "b72 b73", beginShot("b71"))
	})
}

func TestThreadsThatBeginFramesTogetherAreNoReaderOfParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := newTestReader(t, 2)
		var visit Visit
		for _, name := range []string{"f4", "f3", "f2", "f1"} {
			visit = Visit{Name: name, VersionID: 1, Footprint: pattern.NewFootprint(testFileSize)}
			require.False(t, reader.getPredictor(name).BeginFile(visit).IsKnown())
			visit.RecordRead(pattern.Range{End: testHeaderSize})
		}
		visit.RecordRead(pattern.Range{Start: testHeaderSize, End: testFileSize})
		require.Equal(t, "f6 f7", reader.readFiles("f5"))
	})
}

func TestFastReaderOfAnotherShotDoesNotSeparateCompanions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, fast := newTestReader(t, 2), newTestReader(t, 2)
		slow.names, fast.companions = []string{"beauty.1.exr", "depth.1.exr", "normal.1.exr"}, slow.companions
		for _, name := range append(slow.names, "beauty.2.exr") {
			slow.readFile(name)
			for number := range 100 {
				fast.readFile(fmt.Sprint("other.", 1000+number))
			}
		}
		expected := "normal.1.exr beauty.3.exr beauty.4.exr depth.2.exr depth.3.exr normal.2.exr normal.3.exr"
		require.ElementsMatch(t, strings.Fields(expected), strings.Fields(slow.readFiles("")))
	})
}

func TestPredictorWithoutVisitsPredictsNoPlayback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader := newTestReader(t, 2)
		reader.versionsByName = map[string]uint64{"f0": 0}
		reader.companions.PredictPlayback(reader.getPredictor("f1"), "f1")
		require.Empty(t, reader.readFiles(""))
	})
}
