package simulation

import (
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var errBucketUnreachable = core.Errorf(core.KindUnreachable, "the bucket did not answer")

// bucket is the state of a protocol.TailStore and a protocol.FenceStore.
type bucket struct {
	objects      [core.MaxSiteID + 1]map[string][]byte
	recordHashes map[string]bool                      // Of every record that was uploaded.
	fenceWriters [core.MaxSiteID + 1]core.LocationSet // By fenced site.
	founderCount int
	latency      time.Duration
	cutSites     core.LocationSet
}

func (s *simulation) createBucket() {
	s.bucket = &bucket{recordHashes: map[string]bool{}, founderCount: len(s.sites)}
	for index := range s.bucket.objects {
		s.bucket.objects[index] = map[string][]byte{}
	}
}

func (b *bucket) hasRecord(record *pb.Record) bool {
	return b != nil && b.recordHashes[string(record.GetHash())]
}

// callBucket may lose the request or the response. A request outlasts its leader, but like a message not a restore.
func (l *leader) callBucket(execute func() error, done func(error)) {
	drawDelay := func() time.Duration {
		if l.drawChance(l.faultRate) {
			return l.drawDuration(core.OutageTimeout / 2)
		}
		return l.bucket.latency + l.drawDuration(100*time.Millisecond)
	}
	wasRestored := l.restored
	l.scheduleEvent(drawDelay(), func() {
		err := errBucketUnreachable
		if !l.bucket.cutSites.Contains(l.id.Location()) && l.restored == wasRestored && !l.drawChance(l.faultRate) {
			if result := execute(); !l.drawChance(l.faultRate) {
				err = result
			}
		}
		l.scheduleEvent(drawDelay(), func() { l.stepEngine(func() { done(err) }) })
	})
}

func (l *leader) HasBucket() bool { return l.bucket != nil }

func (l *leader) IsFounder(site core.SiteID) bool { return int(site) <= l.bucket.founderCount }

func (l *leader) IsStateConfirmed() bool { return !l.isUnconfirmed }

// confirmState repeats Engine.ConfirmState until it succeeds, as the keeper of the stamps does.
func (l *leader) confirmState() {
	if l.stopped || !l.isUnconfirmed {
		return
	}
	l.engine.ConfirmState(func(err error) {
		if err == nil {
			l.isUnconfirmed = false
		} else {
			l.scheduleEvent(200*time.Millisecond, func() { l.stepEngine(l.confirmState) })
		}
	})
}

func (l *leader) PutFence(site core.SiteID, _ []byte, done func(error)) {
	l.callBucket(func() error {
		l.bucket.fenceWriters[site] = l.bucket.fenceWriters[site].With(l.id.Location())
		return nil
	}, done)
}

func (l *leader) FindOwnFence(_ []byte, done func(writers core.LocationSet, err error)) {
	var writers core.LocationSet
	l.callBucket(func() error {
		writers = l.bucket.fenceWriters[l.id]
		return nil
	}, func(err error) { done(writers, err) })
}

func (l *leader) PutObject(site core.SiteID, key string, data []byte, done func(error)) {
	l.callBucket(func() error {
		if _, exists := l.bucket.objects[site][key]; !exists {
			l.bucket.objects[site][key] = data
			l.countEvent("tail object", "site", site, "key", key)
		}
		segment := &pb.TailSegment{}
		l.checkError(proto.Unmarshal(l.bucket.objects[site][key], segment))
		for _, record := range segment.GetRecords() {
			l.bucket.recordHashes[string(record.GetHash())] = true
		}
		return nil
	}, done)
}

func (l *leader) GetObjects(site core.SiteID, keys []string, done func([][]byte, error)) {
	var objects [][]byte
	l.callBucket(func() error {
		for _, key := range keys {
			data, exists := l.bucket.objects[site][key]
			if !exists {
				return core.Errorf(core.KindChunkMissing, "no object %s", key)
			}
			objects = append(objects, data)
		}
		l.countEvent("tail download", "site", l.id, "keys", keys)
		return nil
	}, func(err error) { done(objects, err) })
}

func (l *leader) ListObjects(site core.SiteID, prefix, afterKey string, limit int, done func([]string, error)) {
	var keys []string
	l.callBucket(func() error {
		keys = slices.DeleteFunc(slices.Sorted(maps.Keys(l.bucket.objects[site])), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= afterKey })
		return nil
	}, func(err error) { done(keys[:min(len(keys), limit)], err) })
}

func (l *leader) DeleteObjects(site core.SiteID, keys []string, done func(error)) {
	l.callBucket(func() error {
		for _, key := range keys {
			delete(l.bucket.objects[site], key)
		}
		return nil
	}, done)
}
