package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	downloadDirectoryPrefix = "incoming-"
	// downloadConnectionCount spreads TLS over several cores.
	downloadConnectionCount = 4
	downloadIdleTimeout     = 10 * time.Second
)

// fetchRequiredCheckpoint replaces the state with the leader's checkpoint, if the
// leader's log no longer has the entries that this node needs.
func (g *Group) fetchRequiredCheckpoint() error {
	source := g.GetLeader()
	if g.requiredCheckpointIndex.Swap(0) <= g.log.getState().commitIndex || source == "" {
		return nil
	}
	startTime := time.Now()
	checkpoint, err := callPeer(g.peers, source, downloadIdleTimeout, func(ctx context.Context, client pb.RaftClient) (*pb.RaftCheckpoint, error) {
		return client.GetCheckpoint(ctx, &pb.RaftEmpty{})
	})
	if err == nil {
		err = g.downloadCheckpoint(source, checkpoint)
	}
	if err == nil {
		err = g.runExclusive(func() error { return g.installCheckpoint(checkpoint) })
	}
	if err != nil {
		g.logger.Warn("fetching a checkpoint failed and will be retried", "source", source, "error", err)
	} else {
		g.logger.Info("installed a checkpoint", "source", source, "index", checkpoint.GetIndex(), "duration", time.Since(startTime))
	}
	return nil
}

func formatDownloadDirectory(checkpoint *pb.RaftCheckpoint) string {
	return fmt.Sprintf("%s%016x", downloadDirectoryPrefix, checkpoint.GetSourceId())
}

// downloadCheckpoint keeps the complete tables of an interrupted download from the
// same source, even one of an earlier checkpoint or by an earlier process.
func (g *Group) downloadCheckpoint(source string, checkpoint *pb.RaftCheckpoint) error {
	fileSystem, directoryName := g.options.FileSystem, formatDownloadDirectory(checkpoint)
	directory := g.joinPath(directoryName)
	isOtherDownload := func(name string) bool {
		return strings.HasPrefix(name, downloadDirectoryPrefix) && name != directoryName
	}
	isObsoleteFile := func(name string) bool {
		return filepath.Ext(name) != ".sst" || !slices.Contains(checkpoint.GetFileNames(), name)
	}
	if err := errors.Join(
		removeEntries(fileSystem, g.options.Directory, isOtherDownload),
		fileSystem.MkdirAll(directory, directoryMode),
		pebbleio.SyncDirectory(fileSystem, g.options.Directory),
		removeEntries(fileSystem, directory, isObsoleteFile),
	); err != nil {
		return err
	}
	downloads, ctx := errgroup.WithContext(g.lifetime)
	downloads.SetLimit(downloadConnectionCount)
	for _, name := range checkpoint.GetFileNames() {
		path := fileSystem.PathJoin(directory, name)
		if _, err := fileSystem.Stat(path); err == nil {
			continue
		}
		request := &pb.RaftFileRequest{SourceId: checkpoint.GetSourceId(), Index: checkpoint.GetIndex(), FileName: name}
		downloads.Go(func() error {
			return g.peers.useNewConnection(source, func(client pb.RaftClient) error { return g.downloadFile(ctx, client, request, path) })
		})
	}
	return errors.Join(downloads.Wait(), pebbleio.SyncDirectory(fileSystem, directory))
}

// downloadFile creates path only once the file is complete and durable.
func (g *Group) downloadFile(ctx context.Context, client pb.RaftClient, request *pb.RaftFileRequest, path string) error {
	if err := core.ValidateName([]byte(request.GetFileName())); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(downloadIdleTimeout, cancel)
	defer watchdog.Stop()
	stream, err := client.ReadCheckpointFile(ctx, request)
	if err != nil {
		return err
	}
	partialPath := path + ".partial"
	file, err := g.options.FileSystem.Create(partialPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := errors.Join(copyStream(file, stream, watchdog), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("download %s: %w", path, err)
	}
	return g.options.FileSystem.Rename(partialPath, path)
}

func copyStream(file io.Writer, stream pb.Raft_ReadCheckpointFileClient, watchdog *time.Timer) error {
	for {
		block, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		watchdog.Reset(downloadIdleTimeout)
		checkpointBytesCounter.Add(float64(len(block.GetData())))
		if _, err := file.Write(block.GetData()); err != nil {
			return err
		}
	}
}

// installCheckpoint switches to a downloaded checkpoint. The rename is the commit
// point: after a crash, openState finds the new state and aligns the log with it.
func (g *Group) installCheckpoint(checkpoint *pb.RaftCheckpoint) error {
	return g.restartReplica(func(stopped *replica) (uint64, *pb.RaftMembership, error) {
		return stopped.id, stopped.membership, g.replaceState(checkpoint)
	})
}

func (g *Group) replaceState(checkpoint *pb.RaftCheckpoint) error {
	fileSystem, previous := g.options.FileSystem, g.snapshot.Load()
	downloaded := g.joinPath(formatDownloadDirectory(checkpoint))
	if checkpoint.GetIndex() <= g.log.getState().commitIndex {
		return fileSystem.RemoveAll(downloaded) // Another leader's log has supplied the entries.
	}
	if err := fileSystem.Rename(downloaded, g.joinPath(formatStateDirectory(checkpoint.GetIndex()))); err != nil {
		return err
	}
	if err := pebbleio.SyncDirectory(fileSystem, g.options.Directory); err != nil {
		return err
	}
	if err := g.openState(); err != nil {
		return err
	}
	g.startWorker(func() error {
		return errors.Join(previous.store.closeWhenUnused(), fileSystem.RemoveAll(previous.store.directory))
	})
	return nil
}
