package sequence

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type recordingDirectory struct{ names, fetched []string }

func (d *recordingDirectory) ListNames(_ context.Context, afterName string, limit int) []string {
	following := d.names[slices.Index(d.names, afterName)+1:]
	return following[:min(limit, len(following))]
}

func (d *recordingDirectory) FetchFiles(_ context.Context, names []string) {
	d.fetched = append(d.fetched, names...)
}

func TestPredictions(t *testing.T) {
	const maxWindow = 3
	for _, test := range []struct {
		name, read, expected string
		readsOnlyHeaders     bool
	}{
		{name: "one frame", read: "v2.0001.exr"},
		{name: "consecutive frames", read: "v2.01.jp2 v2.02.jp2 v2.03.jp2", expected: "v2.03.jp2 v2.04.jp2 v2.05.jp2 v2.06.jp2"},
		{name: "no padding", read: "f7 f8", expected: "f9 f10 f11"},
		{name: "every second frame backward", read: "f09 f07 f05", expected: "f03 f01"},
		{name: "random frames", read: "f10 f50 f20 f23 f90"},
		{name: "texture headers", read: "t.1001.tx t.1002.tx t.1003.tx", readsOnlyHeaders: true},
		{name: "directory order", read: "a b c d", expected: "d e f g"},
		{name: "sparse ascending names", read: "a g m"},
	} {
		synctest.Test(t, func(t *testing.T) {
			directory := &recordingDirectory{names: strings.Split("abcdefghijklmnop", "")}
			predictor := NewPredictor(t.Context(), directory, GetPattern(test.read) != "")
			for name := range strings.FieldsSeq(test.read) {
				predictor.BeginFile(name, maxWindow)
				synctest.Wait()
				if !test.readsOnlyHeaders {
					predictor.FinishFile(name)
				}
			}
			require.Equal(t, test.expected, strings.Join(directory.fetched, " "), test.name)
		})
	}
}

func TestCompanionIsPredictedWithTheFirstSequence(t *testing.T) {
	const maxWindow = 2
	synctest.Test(t, func(t *testing.T) {
		var companions Companions
		depthDirectory := &recordingDirectory{}
		beauty, depth := NewPredictor(t.Context(), &recordingDirectory{}, true), NewPredictor(t.Context(), depthDirectory, true)
		readFrame := func(predictor *Predictor, name string) (isExpected bool) {
			isExpected = companions.BeginFrame(predictor, name, maxWindow)
			synctest.Wait()
			predictor.FinishFile(name)
			companions.FinishFrame(predictor, name, maxWindow)
			return isExpected
		}
		require.False(t, readFrame(beauty, "beauty.01.exr"))
		require.True(t, readFrame(depth, "depth.01.exr"))
		require.Empty(t, depthDirectory.fetched, "a render task reads one frame of each AOV")
		require.True(t, readFrame(beauty, "beauty.02.exr"))
		require.Equal(t, []string{"depth.02.exr", "depth.03.exr"}, depthDirectory.fetched)
	})
}
