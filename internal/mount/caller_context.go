package mount

import (
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// A thread whose request the mount has read cannot die before the reply. INTERRUPT does not
// identify such a thread: the kernel sends it for any signal, only for the first, and never
// for FLUSH. But every fatal signal leaves SIGKILL pending in each thread of its process.

var errCallerKilled = core.Errorf(core.KindCanceled, "the caller was killed while it waited")

// withCaller returns the context of a request of thread, which ends if thread is killed or checkRenameQueue fails. Other signals do not end it.
func (fs *fileSystem) withCaller(thread uint32) (context.Context, context.CancelFunc) {
	if err := fs.checkRenameQueue(thread); err != nil {
		ctx, cancel := context.WithCancelCause(fs.withLockCheck(thread))
		cancel(err)
		return ctx, func() {}
	}
	return core.DeriveLazily(fs.withLockCheck(thread), func(ctx context.Context) (context.Context, context.CancelFunc) {
		return core.CancelOnFailure(ctx, proc.KillPollInterval, func() error {
			// A normal exit can leave SIGKILL pending too, and must wait for its saves.
			if status := proc.ReadStatus(thread); status.HasPendingKill && !status.IsExiting {
				return errCallerKilled
			}
			return fs.checkRenameQueue(thread)
		})
	})
}

// withCallerUnlessSaving is withCaller for a rename or link, which must not fail the save that it may start.
func (fs *fileSystem) withCallerUnlessSaving(thread uint32, maySave bool) (context.Context, context.CancelFunc) {
	if maySave {
		return fs.withLockCheck(thread), func() {}
	}
	return fs.withCaller(thread)
}

// runUnlessKilled is withCaller for work that must finish, such as a save. If thread
// is killed it returns errCallerKilled, and work continues in the background, where it replaces no later save.
func (fs *fileSystem) runUnlessKilled(thread uint32, work func(context.Context) error) error {
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- work(fsclient.WithCallerExit(fs.withLockCheck(thread), ctx.Done())) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (fs *fileSystem) checkRenameQueue(thread uint32) error {
	return fs.intents.CheckRenameQueue(thread, fs.client.Meta().GetOutageDuration(), time.Duration(fs.endpoint.Config().SaveTimeout))
}
