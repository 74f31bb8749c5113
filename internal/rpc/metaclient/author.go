package metaclient

import (
	"cmp"
	"context"
	"os"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/load"
	"github.com/tallowmere/shotfs/proto/pb"
)

// getMachineName returns nothing if the kernel does not tell the host name.
var getMachineName = sync.OnceValue(func() []byte {
	name, _ := os.Hostname()
	return []byte(name)
})

type authorKey struct{}

// WithAuthor returns a context whose mutations are attributed to uid.
func WithAuthor(ctx context.Context, uid uint32) context.Context {
	return context.WithValue(ctx, authorKey{}, uid)
}

// findAuthor returns the user that ctx or mutation names, or else that of this process.
func findAuthor(ctx context.Context, mutation *pb.Mutation) *pb.Author {
	author, commit := &pb.Author{Uid: uint32(os.Geteuid()), Machine: getMachineName()}, mutation.GetCommitFile()
	if uid, exists := ctx.Value(authorKey{}).(uint32); exists {
		author.Uid = uid
	} else if caller := mutation.GetCaller(); caller != nil {
		author.Uid = caller.GetUid()
	} else if writers := commit.GetWriters(); len(writers) > 0 {
		author.Uid = writers[0].GetCredentials().GetUid()
	} else if created := cmp.Or(commit.GetInitialAttributes(), mutation.GetCreateInode().GetAttributes()); created != nil && created.Uid != nil {
		author.Uid = created.GetUid()
	}
	return author
}

// RecordLoad adds amount to what the client's lease renewals report.
func (c *Client) RecordLoad(source load.Source, amount load.Amount) {
	c.loadTracker.Record(source, amount)
}

// recordMutationLoad leaves out flushes and locks, which do not name their user.
func (c *Client) recordMutationLoad(mutation *pb.Mutation, result *pb.MutationResult) {
	if mutation.GetFlush() == nil && mutation.GetSetLock() == nil {
		c.RecordLoad(load.Source{UID: mutation.GetAuthor().GetUid(), Directory: result.GetInode().GetParent()}, load.Amount{Operations: 1})
	}
}

// takeLoadReport returns nil for an idle client.
func (c *Client) takeLoadReport() *pb.ClientLoad {
	if sources := c.loadTracker.TakeReport(time.Now(), core.LeaseRenewInterval); len(sources) > 0 {
		return &pb.ClientLoad{Machine: getMachineName(), Sources: sources}
	}
	return nil
}
