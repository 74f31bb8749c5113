package delegation

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

// Grant is the delegation of one key. What a read that began after AcquireGrant
// returned it says about that key is current while the lease and the grant are valid.
type Grant struct {
	key       Key
	isActive  bool // Guarded by Holder.mutex.
	isRevoked atomic.Bool
}

// IsValid reports whether g is neither nil nor recalled. Call Holder.GetLease first.
func (g *Grant) IsValid() bool { return g != nil && !g.isRevoked.Load() }

// lease is the result of one renewal.
type lease struct {
	expiryTime time.Time
	index      uint64
}

// Holder is a client's set of delegations. Lookups never wait for them:
// Run obtains keys and renews the lease, and only while they are being used.
type Holder struct {
	lease     atomic.Pointer[lease]
	isUsed    chan struct{} // Has an element if GetLease was called since waitForUse last counted a call.
	isAwaited chan struct{} // Has an element if WaitForGrants needs a renewal.

	mutex                sync.Mutex
	grants               map[keyHash]*Grant
	unrequested          map[keyHash]*Grant
	unrequestedActivated chan struct{} // Closed once the grants that are now unrequested are active.
}

// NewHolder returns a Holder that has no lease until Run is called.
func NewHolder() *Holder {
	return &Holder{
		unrequestedActivated: make(chan struct{}),
		isAwaited:            make(chan struct{}, 1),
		isUsed:               make(chan struct{}, 1),
		grants:               map[keyHash]*Grant{}, unrequested: map[keyHash]*Grant{},
	}
}

// GetLease returns how long valid grants remain usable, which may be negative, and
// a Raft index at which what they cover was current.
func (h *Holder) GetLease() (remaining time.Duration, index uint64) {
	select {
	case h.isUsed <- struct{}{}:
	default:
	}
	return h.readLease()
}

// GetRemainingDuration is GetLease for a caller that does not justify a renewal.
func (h *Holder) GetRemainingDuration() time.Duration {
	remaining, _ := h.readLease()
	return remaining
}

func (h *Holder) readLease() (remaining time.Duration, index uint64) {
	current := h.lease.Load()
	if current == nil {
		return 0, 0
	}
	// The monotonic clock stops while the machine is suspended, and the wall clock can be set back.
	now := time.Now()
	return min(current.expiryTime.Sub(now), current.expiryTime.Sub(now.Round(0))), current.index
}

// AcquireGrant returns the grant of key. If there is none yet it returns nil, and the next renewal requests it.
func (h *Holder) AcquireGrant(key Key) *Grant {
	hash := key.computeHash()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	grant := h.grants[hash]
	if grant != nil && grant.isActive && grant.key == key {
		return grant
	}
	if grant == nil && len(h.grants) < maxSessionKeyCount {
		grant = &Grant{key: key}
		h.grants[hash], h.unrequested[hash] = grant, grant
	}
	return nil
}

// WaitForGrants requests the keys of earlier calls of AcquireGrant at once, and waits for at most confirmationTimeout.
func (h *Holder) WaitForGrants(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	h.mutex.Lock()
	activated := h.unrequestedActivated
	select {
	case h.isAwaited <- struct{}{}:
	default:
	}
	h.mutex.Unlock()
	select {
	case <-activated:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeUnrequestedGrants also returns a channel for the caller to close once they are active.
func (h *Holder) takeUnrequestedGrants() (map[keyHash]*Grant, chan<- struct{}, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.grants) == maxSessionKeyCount {
		return nil, nil, core.Errorf(core.KindTooLarge, "the session has reached its limit of %d keys", maxSessionKeyCount)
	}
	grants, activated := h.unrequested, h.unrequestedActivated
	h.unrequested, h.unrequestedActivated = map[keyHash]*Grant{}, make(chan struct{})
	return grants, activated, nil
}

func (h *Holder) activateGrants(grants map[keyHash]*Grant) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, grant := range grants {
		grant.isActive = true
	}
}

func (h *Holder) revokeGrants(hashes []keyHash) (revoked []Key) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, hash := range hashes {
		if grant := h.grants[hash]; grant != nil {
			grant.isRevoked.Store(true)
			delete(h.grants, hash)
			delete(h.unrequested, hash)
			revoked = append(revoked, grant.key)
		}
	}
	return revoked
}

func (h *Holder) revokeAllGrants() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, grant := range h.grants {
		grant.isRevoked.Store(true)
	}
	clear(h.grants)
	clear(h.unrequested)
}
