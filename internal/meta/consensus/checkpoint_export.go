package consensus

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	exportDirectory = "outgoing"
	// exportIdleTimeout is how long an unread checkpoint keeps its files and the log after its index.
	exportIdleTimeout = time.Minute
	fileBlockSize     = 1 << 20
)

// checkpointExport is the one checkpoint that this node offers to all its followers.
type checkpointExport struct {
	mutex      sync.Mutex // Acquired after Group.lifecycleMutex.
	checkpoint *pb.RaftCheckpoint
	reads      core.Progress
}

// exportCheckpoint returns the offered checkpoint, creating it if necessary.
func (g *Group) exportCheckpoint() (*pb.RaftCheckpoint, error) {
	g.export.mutex.Lock()
	defer g.export.mutex.Unlock()
	g.export.reads.Record()
	err := g.useSnapshot(func(snapshot *stateSnapshot) error {
		if g.export.checkpoint.GetSourceId() == snapshot.store.sourceID {
			return nil
		}
		g.export.checkpoint = nil
		directory := g.joinPath(exportDirectory)
		// The state has no write-ahead log, so a checkpoint holds only what is flushed.
		if err := errors.Join(g.options.FileSystem.RemoveAll(directory), flushDatabase(g.lifetime, snapshot.store.database)); err != nil {
			return err
		}
		if err := snapshot.store.database.Checkpoint(directory); err != nil {
			return err
		}
		names, err := g.options.FileSystem.List(directory)
		if err == nil {
			g.export.checkpoint = &pb.RaftCheckpoint{SourceId: snapshot.store.sourceID, Index: snapshot.position.GetIndex(), FileNames: names}
		}
		return err
	})
	return g.export.checkpoint, err
}

// expireCheckpoint removes the offered checkpoint if nobody has read it for idleTimeout.
func (g *Group) expireCheckpoint(idleTimeout time.Duration) error {
	g.export.mutex.Lock()
	defer g.export.mutex.Unlock()
	if g.export.checkpoint == nil || time.Since(g.export.reads.GetTime()) < idleTimeout {
		return nil
	}
	g.export.checkpoint = nil
	return g.options.FileSystem.RemoveAll(g.joinPath(exportDirectory))
}

func (g *Group) openCheckpointFile(request *pb.RaftFileRequest) (vfs.File, error) {
	g.export.mutex.Lock()
	defer g.export.mutex.Unlock()
	checkpoint := g.export.checkpoint
	if checkpoint.GetSourceId() != request.GetSourceId() || checkpoint.GetIndex() != request.GetIndex() || !slices.Contains(checkpoint.GetFileNames(), request.GetFileName()) {
		return nil, core.Errorf(core.KindUnavailable, "node %s offers no file %q of checkpoint %d", g.options.Name, request.GetFileName(), request.GetIndex())
	}
	return g.options.FileSystem.Open(g.joinPath(exportDirectory, request.GetFileName()), vfs.SequentialReadsOption)
}

func (g *Group) sendCheckpointFile(request *pb.RaftFileRequest, stream pb.Raft_ReadCheckpointFileServer) error {
	file, err := g.openCheckpointFile(request)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(fileStreamWriter{&g.export, stream}, struct{ io.Reader }{file}, make([]byte, fileBlockSize))
	return errors.Join(err, file.Close())
}

type fileStreamWriter struct {
	export *checkpointExport
	stream pb.Raft_ReadCheckpointFileServer
}

func (w fileStreamWriter) Write(data []byte) (int, error) {
	w.export.reads.Record()
	return len(data), w.stream.Send(&pb.RaftFileData{Data: slices.Clone(data)})
}
