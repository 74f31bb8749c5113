package replication

import (
	"context"
	"log/slog"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
)

// lossConsent is an operator's declaration that the site's previous meta disks are lost, by --restored at any node or
// by a rebuild. It covers one recovery, which may take several attempts, and so expires once the site serves.
type lossConsent struct {
	mutex        sync.Mutex
	isGranted    bool
	grantCount   int
	pendingCount int // Grants whose recovery may not have begun, so that the site still serves.
}

// grant returns a function to call once the recovery has durably begun, or the attempt to begin it has failed.
func (c *lossConsent) grant() (finishGrant func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isGranted = true
	c.grantCount++
	c.pendingCount++
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.pendingCount--
	}
}

// expireIfServing ends the consent if checkServing succeeds, unless a grant overlaps that call.
func (c *lossConsent) expireIfServing(checkServing func() error) {
	c.mutex.Lock()
	mayExpire, grantCount := c.isGranted && c.pendingCount == 0, c.grantCount
	c.mutex.Unlock()
	if !mayExpire || checkServing() != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.grantCount == grantCount {
		c.isGranted = false
		slog.Info("the site serves, so the consent to lose records has expired")
	}
}

// HasLossConsent reports whether an operator has given up the records that the current recovery does not find.
func (r *Replicator) HasLossConsent() bool {
	r.consent.mutex.Lock()
	defer r.consent.mutex.Unlock()
	return r.consent.isGranted
}

func (r *Replicator) expireLossConsent(ctx context.Context) {
	r.consent.expireIfServing(func() error {
		ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
		defer cancel()
		if _, err := r.options.Group.WaitForBarrier(ctx); err != nil {
			return err
		}
		if err := r.viewNamespace(r.CheckServing); err != nil {
			return err
		}
		return r.options.CheckStamps()
	})
}
