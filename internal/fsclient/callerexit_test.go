package fsclient

import (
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
