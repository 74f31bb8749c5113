package consensus

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	logDirectory         = "log"
	shutdownFlushTimeout = 2 * time.Second
)

var errStopped = core.Errorf(core.KindUnavailable, "the Raft group is not running")

// Group is this node's part of a Raft group. All methods are safe for concurrent use.
type Group struct {
	options Options
	logger  *slog.Logger
	// lifetime ends when the group stops. Its cause is errStopped or a fatal error.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	workers     sync.WaitGroup

	// lifecycleMutex is held exclusively to replace the replica or close the storage.
	// It is acquired before mutex.
	lifecycleMutex sync.RWMutex
	mutex          sync.Mutex
	replica        *replica // Nil while it is being replaced.
	barriers       barrierQueue

	log                     *logStore
	snapshot                atomic.Pointer[stateSnapshot]
	snapshotReplaced        core.Signal
	appendQueue, applyQueue storageQueue
	pipeline                applyPipeline
	unflushedBytes          atomic.Uint64
	flushThreshold          uint64
	disk                    diskStatus
	tickMeter               tickMeter // Written with mutex held.
	hasReadError            atomic.Bool
	export                  checkpointExport
	retained                retainedSnapshots
	requiredCheckpointIndex atomic.Uint64 // Where the leader's log starts, if this node is behind that.

	peers            *peerSet
	proposals        proposalQueue
	leader           atomic.Pointer[knownLeader] // Nil while it is unknown.
	leaderChanged    core.Signal
	membershipWakeup wakeupChannel
	isRestored       atomic.Bool // Options.Restored, until this node first has a leader.
	forceRecovery    atomic.Bool // Options.ForceRecovery, until this node first has a leader.
}

// Open opens or creates the node's storage and calls StateMachine.Reset. The caller
// must then call Run, which closes the storage.
func Open(options Options) (*Group, error) {
	g := &Group{options: options, logger: cmp.Or(options.Logger, slog.Default()), membershipWakeup: make(wakeupChannel, 1)}
	g.lifetime, g.endLifetime = context.WithCancelCause(context.Background())
	options.FileSystem = pebbleio.NewRetryingFileSystem(&readCheckingFileSystem{cmp.Or(options.FileSystem, vfs.Default), g.stopOnReadError})
	g.options.FileSystem = options.FileSystem
	g.proposals.wakeup = make(wakeupChannel, 1)
	g.retained.bySlot = map[uint32]*retainedSnapshot{}
	g.flushThreshold = chooseFlushThreshold(maxUnflushedBytes)
	g.isRestored.Store(options.Restored)
	g.forceRecovery.Store(options.ForceRecovery)
	var err error
	err = options.FileSystem.MkdirAll(options.Directory, directoryMode)
	if err != nil {
		return nil, err
	}
	g.log, err = openLogStore(options.FileSystem, g.joinPath(logDirectory), g.logger)
	if err != nil {
		return nil, err
	}
	err = g.openState()
	if err != nil {
		return nil, errors.Join(err, g.log.database.Close())
	}
	g.peers = &peerSet{
		lifetime: g.lifetime, connect: options.Connect, logger: g.logger,
		streams: map[streamKey]*peerStream{}, idleConnections: map[string]*grpc.ClientConn{},
	}
	// The disk may be old, so the process takes a new Raft ID, which has promised nothing.
	err = errors.Join(g.prepareDirectory(), g.startReplica(generateID(), nil))
	if err != nil {
		return nil, errors.Join(err, g.closeStorage())
	}
	return g, nil
}

// prepareDirectory removes what an earlier process left unfinished, and makes the directory durable.
func (g *Group) prepareDirectory() error {
	fileSystem, directory := g.options.FileSystem, g.options.Directory
	isObsolete := func(name string) bool {
		return name == exportDirectory || strings.HasPrefix(name, stateDirectoryPrefix) && g.joinPath(name) != g.snapshot.Load().store.directory
	}
	return errors.Join(removeEntries(fileSystem, directory, isObsolete), pebbleio.SyncDirectory(fileSystem, fileSystem.PathDir(directory)))
}

func (g *Group) joinPath(names ...string) string {
	return g.options.FileSystem.PathJoin(append([]string{g.options.Directory}, names...)...)
}

// Run takes part in the group until ctx ends, then transfers leadership, closes the
// storage and returns nil. It returns an error if the node cannot continue.
func (g *Group) Run(ctx context.Context) error {
	g.startWorkers()
	select {
	case <-ctx.Done():
		g.resignLeadership(shutdownTransferTimeout)
	case <-g.lifetime.Done():
	}
	g.endLifetime(errStopped)
	g.lifecycleMutex.Lock()
	g.detachReplica()
	g.lifecycleMutex.Unlock()
	g.workers.Wait()
	g.proposals.closeQueue()
	g.peers.closeConnections()
	err := g.closeStorage()
	if cause := context.Cause(g.lifetime); !errors.Is(cause, errStopped) {
		return errors.Join(cause, err)
	}
	return err
}

func (g *Group) startWorkers() {
	onReplica := func(update func(*replica)) func() error {
		return func() error {
			g.updateReplica(update)
			return nil
		}
	}
	search := &leaderSearch{group: g, lastWarningTime: time.Now()}
	g.startWorker(func() error { return g.appendQueue.runWorker(g.lifetime, g.appendMessages) })
	g.startWorker(func() error { return g.applyQueue.runWorker(g.lifetime, g.applyMessages) })
	g.startPeriodicWorker(tickInterval, nil, onReplica((*replica).advanceClock))
	g.startPeriodicWorker(probeInterval, g.proposals.wakeup, onReplica((*replica).submitProposals))
	g.startPeriodicWorker(heartbeatTicks*tickInterval, g.membershipWakeup, g.reconcileMembership)
	g.startPeriodicWorker(probeInterval, nil, search.searchLeader)
	g.startPeriodicWorker(diskCheckInterval, nil, g.fetchRequiredCheckpoint)
	g.startPeriodicWorker(diskCheckInterval, nil, g.checkFreeSpace)
	g.startPeriodicWorker(diskCheckInterval, nil, g.compactLogIfDue)
	g.startPeriodicWorker(time.Second, nil, g.measureDiskUsage)
	g.startPeriodicWorker(time.Second, nil, func() error {
		g.retained.releaseSnapshots(retentionTimeout)
		return g.expireCheckpoint(exportIdleTimeout)
	})
}

// startWorker runs work in a goroutine that Run waits for. An error stops the group.
func (g *Group) startWorker(work func() error) {
	g.workers.Go(func() {
		if err := work(); err != nil {
			g.endLifetime(err)
		}
	})
}

// wakeupChannel has capacity 1 and makes a periodic worker run early.
type wakeupChannel chan struct{}

func (w wakeupChannel) wakeWorker() {
	select {
	case w <- struct{}{}:
	default:
	}
}

func (g *Group) startPeriodicWorker(interval time.Duration, wakeup wakeupChannel, work func() error) {
	g.startWorker(func() error {
		timer := time.NewTimer(core.GetTickDelay(interval))
		defer timer.Stop()
		for {
			if err := work(); err != nil {
				return err
			}
			select {
			case <-timer.C:
				timer.Reset(core.GetTickDelay(interval))
			case <-wakeup:
			case <-g.lifetime.Done():
				return nil
			}
		}
	})
}

func (g *Group) closeStorage() error {
	store := g.snapshot.Load().store
	g.replaceSnapshot(nil)
	g.retained.releaseSnapshots(0)
	ctx, cancel := context.WithTimeout(context.Background(), shutdownFlushTimeout)
	defer cancel()
	if err := flushDatabase(ctx, store.database); err != nil {
		g.logger.Warn("flushing the state failed: the next start replays the log", "error", err)
	}
	return errors.Join(store.closeWhenUnused(), g.log.database.Close())
}

// runShared calls work while the storage is open and the replica is not being replaced.
func (g *Group) runShared(work func() error) error {
	return g.runLocked(g.lifecycleMutex.RLocker(), work)
}

// runExclusive calls work, which may replace the replica, while the storage is open.
func (g *Group) runExclusive(work func() error) error { return g.runLocked(&g.lifecycleMutex, work) }

func (g *Group) runLocked(lock sync.Locker, work func() error) error {
	lock.Lock()
	defer lock.Unlock()
	if g.lifetime.Err() != nil {
		return errStopped
	}
	return work()
}

// restartReplica stops the Raft node, waits for its storage writes, and starts the
// one that prepare describes. An error stops the group. It runs inside runExclusive.
func (g *Group) restartReplica(prepare func(stopped *replica) (id uint64, membership *pb.RaftMembership, err error)) error {
	stopped := g.detachReplica()
	if g.appendQueue.waitUntilIdle(g.lifetime) != nil || g.applyQueue.waitUntilIdle(g.lifetime) != nil {
		return errStopped
	}
	id, membership, err := prepare(stopped)
	if err == nil {
		err = g.startReplica(id, membership)
	}
	if err != nil {
		g.endLifetime(err)
	}
	return err
}

// GetStatus returns this node's view of the group. It waits for neither disk nor network.
func (g *Group) GetStatus() Status {
	status := Status{DiskBytes: g.disk.usedBytes.Load(), IsDiskFull: g.disk.nearlyFull.Load()}
	if snapshot := g.snapshot.Load(); snapshot != nil {
		status.AppliedIndex = snapshot.position.GetIndex()
		status.Voters, status.Learners = getSortedNames(snapshot.membership.GetVoters()), getSortedNames(snapshot.membership.GetLearners())
	}
	members := g.options.GetMembers()
	g.updateReplica(func(r *replica) {
		isMember := !r.membership.GetProvisional() && findName(r.membership, r.id) != ""
		status.Leader, status.IsLeader, status.Term = g.GetLeader(), r.isLeader(), r.term
		status.Voter = isMember && r.membership.GetVoters()[r.id] != ""
		status.Ready = isMember && r.leaderID != raft.None && !isJoint(r.membership) &&
			slices.Contains(members, Member{Name: g.options.Name, ReadReplica: !status.Voter})
	})
	return status
}
