package fsclient

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestBackgroundSaveReplacesNoLaterSave(t *testing.T) {
	f := newFixture(t)
	f.writer.writeFile("frame", []byte("initial"))
	earlier, later := f.writer.startOverwrite("frame", []byte("old")), f.neighbor.startOverwrite("frame", []byte("new"))
	f.writer.interceptNextCommit(func(_ *pb.Mutation, send func() error) error {
		if err := later.Close(t.Context()); err != nil {
			return err
		}
		return send()
	})
	require.Equal(t, core.KindConflict, core.GetKind(earlier.SyncNewChanges(WithoutCaller(t.Context()))))
	f.neighbor.requireContent("frame", []byte("new"))
}

func TestBackgroundSaveReplacesOnlyAnEarlierVersion(t *testing.T) {
	f := newFixture(t)
	for _, isNew := range []bool{false, true} {
		for _, expected := range []string{"background", "later"} {
			name := fmt.Sprint(expected, isNew)
			if !isNew {
				f.writer.writeFile(name, []byte("initial"))
			}
			file := f.writer.startOverwrite(name, []byte("background"))
			f.neighbor.writeFile(name, []byte("earlier"))
			file.RecordEarlierVersion(t.Context())
			var expectedError error
			if expected == "later" {
				f.neighbor.writeFile(name, []byte(expected))
				expectedError = errCallerExited
			}
			require.ErrorIs(t, file.SyncNewChanges(WithoutCaller(t.Context())), expectedError)
			f.neighbor.requireContent(name, []byte(expected))
		}
	}
}
