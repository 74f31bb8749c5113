// Package fsclient is the file system client at the level of inodes: lookups,
// open files, commits, locks and failed saves. The FUSE mount and the public Go
// API are thin layers over it. It checks no POSIX permissions.
//
// Package pendingsave explains the commit protocol, package delegation the caching of
// lookups, and package fanout the exchange of chunks between mounts.
package fsclient

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/failpoint"
	"github.com/tallowmere/shotfs/internal/core/machine"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/fanout"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/fsclient/readahead"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Defaults of Options.
const (
	DefaultDiskCacheSize   = 10 << 30
	DefaultMemoryCacheSize = 256 << 20
	DefaultWriteBufferSize = 256 << 20
)

// By default, the frames in progress can exceed DefaultWriteBufferSize, up to these limits, before they spill.
const (
	burstMemoryDivisor = 16 // Of the machine's memory.
	maxBurstMemorySize = 1 << 30
)

// endLeaseTimeout bounds Close. A lease that cannot be ended expires by itself.
const endLeaseTimeout = 2 * time.Second

// ErrCacheInUse means that Options.CacheDirectory is locked.
var ErrCacheInUse = errors.New("the cache directory is in use by another client")

// Options configure a Client. A zero size selects the default.
type Options struct {
	Endpoint *transport.Endpoint
	// Site defaults to the site of the endpoint's certificate.
	Site core.SiteID
	// CacheDirectory holds the disk cache, spilled writes and failed saves of one
	// client at a time. Without it, writes spill to os.TempDir and nothing is kept.
	CacheDirectory                                  string
	DiskCacheSize, MemoryCacheSize, WriteBufferSize int64
	// RetriesFailedSaves makes the client retry its failed saves in the background.
	RetriesFailedSaves bool
	// Fanout, if set, makes the client share hot chunks with the site's other mounts. It needs a mount's certificate.
	Fanout *FanoutOptions
	// OnDirectoriesChanged is described in metaclient.Options.
	OnDirectoriesChanged func(directories []uint64, all bool)
}

// FanoutOptions configure the sharing of hot chunks.
type FanoutOptions struct {
	Port int // Zero selects any free port.
}

// Client is one lease holder's access to the file system. It is safe for concurrent use.
type Client struct {
	options Options
	meta    *metaclient.Client
	volumes *volumeclient.Client

	cacheLock    *os.File
	cache        *chunkcache.Cache
	reader       *fanout.Reader
	fanoutServer *fanout.Server // Nil without Options.Fanout.
	buffers      *content.Pool
	failedSaves  failedsave.Store
	retrier      *failedsave.Retrier
	pins         metaclient.PinSet
	entries      *EntryCache // Nil without StartEntryCache.
	drafts       draftTable
	nameLocks    nameLockTable
	nameChanges  nameChangeTable
	reservations reservationTable
	headrooms    headroomTable
	locks        *locks.Table
	readAhead    *readahead.Fetcher
	clones       *cloneState
	policy       atomic.Pointer[activePolicy]

	mergeFailureTime atomic.Pointer[time.Time]
	verifications    *verificationCache
	acknowledgements acknowledgementQueue
	retryLoop        sync.WaitGroup // Of Retrier.RetryAutomatically.

	unsynced         unsyncedTable
	hasUnsyncedTimer atomic.Bool // A call of expireUnsyncedChanges is scheduled.

	purgeMutex     sync.Mutex // Held while the cache is purged.
	purgedRevision atomic.Uint64
	purgeIndex     atomic.Uint64 // The Raft index as of which open files were last checked for exclusions.
	discards       sync.Map      // The set of the context.Context of each running discardChunks.

	// lifetime bounds background work: read-ahead, discards and delayed unlocks.
	lifetime context.Context
	cancel   context.CancelFunc

	leaseMutex sync.Mutex // Serializes the acquisition of leases.
	lease      atomic.Pointer[metaclient.Lease]
}

// Connect opens the cache directory and acquires a lease.
func Connect(ctx context.Context, options Options) (*Client, error) {
	return connectWithMetaEndpoint(ctx, options, options.Endpoint)
}

// connectWithMetaEndpoint lets tests intercept the calls to meta nodes.
func connectWithMetaEndpoint(ctx context.Context, options Options, metaEndpoint metaclient.Endpoint) (*Client, error) {
	options.Site = cmp.Or(options.Site, options.Endpoint.Identity().Site)
	options.DiskCacheSize = cmp.Or(options.DiskCacheSize, DefaultDiskCacheSize)
	options.MemoryCacheSize = cmp.Or(options.MemoryCacheSize, DefaultMemoryCacheSize)
	if options.Site == 0 {
		return nil, core.Errorf(core.KindInvalid, "certificate %q belongs to no site, so a site must be named", options.Endpoint.Identity().Name)
	}
	c := &Client{
		clones:  newCloneState(),
		options: options,
		volumes: volumeclient.New(options.Endpoint, options.Site),
		buffers: content.NewPool(options.CacheDirectory, cmp.Or(options.WriteBufferSize, DefaultWriteBufferSize)),
	}
	if options.WriteBufferSize == 0 {
		c.buffers.AllowBursts(min(machine.ReadMemorySize()/burstMemoryDivisor, maxBurstMemorySize))
	}
	c.verifications = newVerificationCache()
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.locks = locks.NewTable(c.lifetime, c.getLease)
	c.retrier = failedsave.NewRetrier(&c.failedSaves, storedSaveRunner{c})
	c.meta = metaclient.New(metaEndpoint, options.Site, metaclient.Options{
		OnDirectoriesChanged: options.OnDirectoriesChanged, OnSiteState: c.applySiteState, GetPurgedRevision: c.getPurgedRevision,
		SummarizeFailedSaves: c.failedSaves.SummarizeSaves, WaitsForSaveTimeout: true,
	})
	c.meta.DetectOutages(c.volumes.DetectOutages(c.lifetime))
	err := c.openStorage()
	if err == nil {
		err = options.Endpoint.CallUnlessIncompatible(ctx, options.Endpoint.Config().ListVoters(options.Site), c.acquireFirstLease)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	if options.RetriesFailedSaves {
		c.retryLoop.Go(func() { c.retrier.RetryAutomatically(c.lifetime) })
	}
	return c, nil
}

func (c *Client) openStorage() (err error) {
	cacheOptions := chunkcache.Options{MemorySize: c.options.MemoryCacheSize, DiskSize: c.options.DiskCacheSize}
	if directory := c.options.CacheDirectory; directory != "" {
		c.cacheLock, err = lockDirectory(directory)
		if err != nil {
			return err
		}
		retryWrite := func(write func() error) error { return c.cache.RetryWithEviction(write) }
		if err := c.failedSaves.LoadRecords(filepath.Join(directory, "failed-saves"), retryWrite); err != nil {
			return err
		}
		cacheOptions.Directory = filepath.Join(directory, "chunks-v1")
	}
	return c.openCache(cacheOptions)
}

func (c *Client) openCache(options chunkcache.Options) (err error) {
	port := 0
	if c.options.Fanout != nil {
		c.fanoutServer, err = fanout.Listen(c.options.Endpoint, c.options.Fanout.Port)
		if err != nil {
			return err
		}
		port = c.fanoutServer.GetPort()
	}
	c.reader = fanout.NewReader(c.options.Endpoint, c.volumes, port)
	c.cache, err = chunkcache.Open(c.reader, options)
	if err != nil {
		return err
	}
	c.readAhead = c.newReadAheadFetcher()
	c.buffers.RunDiskWrite = c.cache.RetryWithEviction
	if c.fanoutServer != nil {
		c.fanoutServer.Start(c.cache)
	}
	return nil
}

func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrCacheInUse
		}
		return nil, core.Errorf(core.KindInvalid, "lock %q: %w", directory, err)
	}
	return file, nil
}

// Close ends the lease. Uncommitted writes of files that are still open are lost.
func (c *Client) Close() (err error) {
	c.cancel()
	c.retryLoop.Wait()
	if lease := c.lease.Load(); lease != nil {
		ctx, cancel := context.WithTimeout(context.Background(), endLeaseTimeout)
		defer cancel()
		err = lease.End(ctx)
	}
	if c.fanoutServer != nil {
		c.fanoutServer.Close()
	}
	if c.cache != nil {
		c.cache.Close()
		c.reader.Close()
	}
	if c.cacheLock != nil {
		c.cacheLock.Close()
	}
	c.meta.Close()
	c.volumes.Close()
	return err
}

// Meta returns the client of the site's meta nodes.
func (c *Client) Meta() *metaclient.Client { return c.meta }

// Volumes returns the client of the site's volumes.
func (c *Client) Volumes() *volumeclient.Client { return c.volumes }

func (c *Client) acquireFirstLease(ctx context.Context) error {
	c.endRecordedLease(ctx)
	_, err := c.getLease(ctx)
	return err
}

// getLease returns the current lease, replacing one that has ended.
func (c *Client) getLease(ctx context.Context) (*metaclient.Lease, error) {
	if lease := c.lease.Load(); lease != nil && !lease.HasEnded() {
		return lease, nil
	}
	c.leaseMutex.Lock()
	defer c.leaseMutex.Unlock()
	if lease := c.lease.Load(); lease != nil && !lease.HasEnded() {
		return lease, nil
	}
	if err := c.lifetime.Err(); err != nil {
		return nil, core.Errorf(core.KindCanceled, "the client is closed")
	}
	lease, err := c.meta.AcquireLease(ctx, &c.pins)
	if err != nil {
		return nil, err
	}
	c.recordLease(lease.ID())
	c.lease.Store(lease)
	lease.RunAfterEnd(c.replaceLease)
	return lease, nil
}

// replaceLease acquires a lease without waiting for a caller to need one,
// because only renewals keep the versions of open files pinned.
func (c *Client) replaceLease() {
	for {
		if _, err := c.getLease(c.lifetime); err == nil || core.Sleep(c.lifetime, core.LeaseRenewInterval) != nil {
			return
		}
	}
}

func (c *Client) allocateInode(ctx context.Context) (core.InodeID, error) {
	lease, err := c.getLease(ctx)
	if err != nil {
		return 0, err
	}
	return lease.AllocateInode()
}

// isRefusal reports whether err proves that a mutation had no effect.
func isRefusal(err error) bool { return !pendingsave.IsTransient(err) }

// submitMutation applies a mutation that depends on nothing that the lease holds.
func (c *Client) submitMutation(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	if c.entries != nil {
		c.entries.endChangingScan(mutation)
	}
	ctx, cancel := context.WithTimeout(ctx, c.meta.GetTimeout())
	defer cancel()
	for {
		lease, err := c.getLease(ctx)
		if err != nil {
			return nil, err
		}
		if getChangedLink(mutation) != nil || mutation.GetRenameEntry() != nil || mutation.GetSetAttributes() != nil {
			failpoint.Reach("before-change")
			if mutation.LockLease, err = c.locks.CheckCallerLocks(ctx, lease); err != nil {
				return nil, err
			}
		}
		if mutation.GetCreateInode() != nil { // Its ID must come from the lease that sends it.
			id, err := lease.AllocateInode()
			if err != nil {
				return nil, err
			}
			mutation = proto.CloneOf(mutation)
			mutation.GetCreateInode().Inode = uint64(id)
		}
		earlierChanges := c.unsynced.getChangesSince(lease.ID())
		result, err := lease.Mutate(ctx, mutation)
		c.nameChanges.recordMutation(mutation)
		if err == nil {
			if result.GetDurable() {
				c.unsynced.removeChanges(earlierChanges)
			}
			for _, directory := range listChangedDirectories(mutation, result) {
				c.recordUnsyncedChange(core.InodeID(directory), lease.ID())
			}
		}
		if core.GetKind(err) != core.KindLeaseEnded || errors.Is(err, metaclient.ErrResent) {
			return result, err
		}
	}
}
