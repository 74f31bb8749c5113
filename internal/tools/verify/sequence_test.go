package verify

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindMissingFrames(t *testing.T) {
	for name, test := range map[string]struct{ frames, files, expected string }{
		"gap":                  {"", "a.1001.exr a.1004.exr", "a.1002.exr,a.1003.exr"},
		"both ends":            {"1-4", "f_0002.png f_0003.png", "f_0001.png,f_0004.png"},
		"no prefix":            {"", "0008.png 0010.png", "0009.png"},
		"no padding":           {"", "f8.png f11.png", "f9.png,f10.png"},
		"step":                 {"1-8x2", "a.1.exr a.2.exr a.5.exr a.9.exr", "a.3.exr,a.7.exr"},
		"two extensions":       {"", "sim.01.bgeo.sc sim.03.bgeo.sc", "sim.02.bgeo.sc"},
		"digit in extension":   {"", "a.1.jp2 a.3.jp2", "a.2.jp2"},
		"version before frame": {"", "sh010_v002.1.exr sh010_v002.3.exr", "sh010_v002.2.exr"},
		"separate passes":      {"1-2", "beauty.1.exr beauty.2.exr depth.1.exr", "depth.2.exr"},
		"invalid UTF-8":        {"", "\xff.1.exr \xff.3.exr", "\xff.2.exr"},
		"not frames":           {"1001", "sh010.json a_v001.blend a_v003.blend t.1001.tx t.1011.tx .a.1.exr .a.3.exr", ""},
		"task logs":            {"1001-1002", "task.1.log task.2.log job.1001.rqlog", ""},
		"logs of some tasks":   {"", "task.1.log task.3.log", ""},
		"numbered by task":     {"1001-1002", "stats.1.json stats.2.json sh010.jpg", ""},
		"temporary files":      {"1001-1002", "a.1100.exr.tmp a.1101.exr.tmp a.1001.tmp.exr", ""},
		"per-frame data":       {"1001-1002", "camera.1001.json", "camera.1002.json"},
		"only other frames":    {"1001", "a_1100.exr a_1101.exr", "a_1001.exr"},
		"only one other frame": {"1001", "a.1100.exr", "a.1001.exr"},
		"long gap":             {"1-999999999", "a.1.exr", "a.2.exr as are all the frames 2-999999999"},
	} {
		t.Run(name, func(t *testing.T) {
			var frames FrameRange
			if test.frames != "" {
				require.NoError(t, frames.Set(test.frames))
			}
			sequences := sequenceSet{}
			for file := range strings.FieldsSeq(test.files) {
				sequences.addFile(file, frames)
			}
			var missing []string
			for _, sequence := range sequences {
				if expected, isSequence := sequence.getExpectedFrames(frames); isSequence {
					for file, detail := range sequence.findMissingFrames(expected) {
						missing = append(missing, strings.TrimSpace(file+" "+detail))
					}
				}
			}
			require.Equal(t, test.expected, strings.Join(missing, ","))
		})
	}
}

func TestInvalidFrameRangeIsRefused(t *testing.T) {
	for _, text := range []string{"", "5-1", "1-5x0", "a-b", "1-", "1-99999999999"} {
		require.ErrorContains(t, new(FrameRange).Set(text), "frame range", "text %q", text)
	}
}
