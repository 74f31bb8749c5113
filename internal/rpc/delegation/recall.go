package delegation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

// regrantDelay is how long after the start of its recall a key is refused. The change is proposed by then.
const regrantDelay = MaxRecallDuration + 100*time.Millisecond

// recall is the recall of one key from all its holders.
type recall struct {
	key         keyHash
	startTime   time.Time
	holderCount int      // Of those that may still use the key.
	callbacks   []func() // They run when holderCount reaches zero.
}

// sessionRecall is one holder's part in a recall. It ends with an acknowledgment, or at expiryTime.
// A later renewal does not extend it, because the holder receives the recall first.
type sessionRecall struct {
	recall     *recall // Nil once ended.
	position   uint64
	expiryTime time.Time
}

func (r *sessionRecall) end() {
	ended := r.recall
	if ended == nil {
		return
	}
	r.recall = nil
	ended.holderCount--
	if ended.holderCount == 0 {
		recallDuration.Observe(time.Since(ended.startTime).Seconds())
		for _, callback := range ended.callbacks {
			callback()
		}
	}
}

// RecallForCommand recalls all that a marshaled pb.Command may change. It returns nil if
// the command can be proposed now, and otherwise a function that blocks until it can.
func (t *Table) RecallForCommand(encodedCommand []byte) (waitForHolders func()) {
	done := make(chan struct{})
	if !t.startRecalls(func(changes *changeSet) {
		command := &pb.Command{}
		changes.coversAll = proto.Unmarshal(encodedCommand, command) != nil
		changes.addCommand(command)
	}, func() { close(done) }) {
		return nil
	}
	blockingRecallCount.Inc()
	return func() { <-done }
}

// RecallForMutation recalls all that mutation may change, and reports whether a holder may still use any
// of it. If so, it calls onDone once none can. onDone must neither block nor call the Table.
func (t *Table) RecallForMutation(mutation *pb.Mutation, onDone func()) (isPending bool) {
	return t.startRecalls(func(changes *changeSet) { changes.addMutation(mutation) }, onDone)
}

// RecallForRecord is RecallForMutation for an unpacked record.
func (t *Table) RecallForRecord(record *pb.Record, onDone func()) (isPending bool) {
	return t.startRecalls(func(changes *changeSet) { changes.addRecord(record) }, onDone)
}

func (t *Table) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.forgetOldRecallsLocked()
	return t.keyCount == 0 && len(t.recallQueue) == 0
}

// startRecalls also waits for the recalls of the same keys that earlier changes have started.
func (t *Table) startRecalls(addChanges func(*changeSet), onDone func()) (isPending bool) {
	if t.isEmpty() {
		return false
	}
	var changes changeSet
	addChanges(&changes)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if changes.coversAll {
		changes.keys = slices.AppendSeq(slices.Collect(maps.Keys(t.sessionsByKey)), maps.Keys(t.recallsByKey))
	}
	pendingCount := 0
	for _, key := range changes.keys {
		if started := t.recallKeyLocked(key); started != nil && started.holderCount > 0 {
			pendingCount++
			started.callbacks = append(started.callbacks, func() {
				pendingCount--
				if pendingCount == 0 {
					onDone()
				}
			})
		}
	}
	return pendingCount > 0
}

// recallKeyLocked returns the recall of key, or nil if it has had no holder recently.
func (t *Table) recallKeyLocked(key keyHash) *recall {
	if len(t.sessionsByKey[key]) == 0 {
		return t.recallsByKey[key]
	}
	started := &recall{key: key, startTime: time.Now()}
	t.recallsByKey[key], t.recallQueue = started, append(t.recallQueue, started)
	for _, holder := range t.sessionsByKey[key] {
		holder.sendRecall(holder.keys[key])
		delete(holder.keys, key)
		if started.startTime.Before(holder.expiryTime) {
			started.holderCount++
			holder.unacknowledged = append(holder.unacknowledged, sessionRecall{started, holder.recalledCount, holder.expiryTime})
			t.scheduleExpiryLocked(holder)
		}
	}
	t.setSessionsLocked(key, nil)
	return started
}

func (t *Table) scheduleExpiryLocked(holder *session) {
	if holder.hasExpiryTimer || len(holder.unacknowledged) == 0 {
		return
	}
	holder.hasExpiryTimer = true
	time.AfterFunc(time.Until(holder.unacknowledged[0].expiryTime), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		holder.hasExpiryTimer = false
		if holder.endRecallsWhile(func(pending sessionRecall) bool { return !time.Now().Before(pending.expiryTime) }) {
			expiredRecallCount.Inc()
		}
		t.scheduleExpiryLocked(holder)
	})
}

func (t *Table) forgetOldRecallsLocked() {
	for len(t.recallQueue) > 0 && t.recallQueue[0].holderCount == 0 && time.Since(t.recallQueue[0].startTime) >= regrantDelay {
		delete(t.recallsByKey, t.recallQueue[0].key)
		t.recallQueue[0], t.recallQueue = nil, t.recallQueue[1:]
	}
}

// endRecallsWhile ends the oldest recalls that satisfy condition, and reports whether there was one.
func (s *session) endRecallsWhile(condition func(sessionRecall) bool) (hasEndedAny bool) {
	for len(s.unacknowledged) > 0 && (s.unacknowledged[0].recall == nil || condition(s.unacknowledged[0])) {
		s.unacknowledged[0].end()
		s.unacknowledged, hasEndedAny = s.unacknowledged[1:], true
	}
	return hasEndedAny
}

func (s *session) applyAcknowledgments(request *pb.DelegationRequest) {
	comparePosition := func(pending sessionRecall, position uint64) int { return cmp.Compare(pending.position, position) }
	for _, position := range request.GetAcknowledgedPositions() {
		if index, found := slices.BinarySearchFunc(s.unacknowledged, position, comparePosition); found {
			s.unacknowledged[index].end()
		}
	}
	s.endRecallsWhile(func(pending sessionRecall) bool { return pending.position <= request.GetAcknowledgedCount() })
}
