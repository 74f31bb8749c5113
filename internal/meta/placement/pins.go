package placement

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxPinCount    = 4096
	maxPinDuration = 90 * 24 * time.Hour
	// Volumes hold a pin for at most pinLeaseDuration, so a shortened pin takes
	// effect, and one that a restarted volume forgot returns with the next renewal.
	pinRenewInterval = 10 * time.Minute
	pinLeaseDuration = 3 * pinRenewInterval
	// pinMigrationInterval bounds how long the pins stay a local value at cluster version 4.
	pinMigrationInterval = time.Second
)

// pinSet holds the site's prefetch pins. A pin keeps a tree in the site's cache and creates no instance, so it needs no owner.
// From cluster version 4 the pins are in the site's stream, from which a recovery restores them. Below it they are a local value.
type pinSet struct {
	service *Service
	store   *taskStore

	writeMutex   sync.Mutex // Orders the changes, and guards isReplicated.
	isReplicated bool

	mutex         sync.RWMutex
	endTimeByPath map[string]int64
}

func loadPinSet(service *Service, store *taskStore) (*pinSet, error) {
	replicated, err := namespace.ReadView(service.options.View, func(view *namespace.View) (*pb.SetPrefetchPins, error) { return view.GetPrefetchPins(service.site) })
	stored := &pb.PrefetchPins{}
	if replicated != nil {
		err = cmp.Or(err, proto.Unmarshal(replicated.GetEncodedPins(), stored))
	} else if err == nil {
		err = service.readLocalValue(pinsKey, stored)
	}
	s := &pinSet{service: service, store: store, isReplicated: replicated != nil, endTimeByPath: map[string]int64{}}
	for _, pin := range stored.GetPins() {
		s.endTimeByPath[string(pin.GetPath())] = pin.GetEndTime()
	}
	return s, err
}

// setPins durably replaces the pins of treePaths, all or none. A duration of zero ends them.
func (s *pinSet) setPins(ctx context.Context, duration time.Duration, treePaths ...string) error {
	if duration < 0 || duration > maxPinDuration {
		return core.Errorf(core.KindInvalid, "pin duration %v is outside the range 0 to %v; use a place_on rule instead", duration, maxPinDuration)
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.stagePins(duration, treePaths); err != nil {
		return err
	}
	if err := s.replicatePins(ctx); err != nil || s.isReplicated {
		return err
	}
	s.store.stageValue(pinsKey, &pb.PrefetchPins{Pins: s.listPins()})
	return s.store.waitForFlush(ctx)
}

// replicatePins does nothing below cluster version 4. It waits for no other site, so a cut-off site can change its pins.
func (s *pinSet) replicatePins(ctx context.Context) error {
	version, err := namespace.ReadView(s.service.options.View, (*namespace.View).GetClusterVersion)
	if err != nil || version < core.ClusterVersion4 {
		return err
	}
	encoded, err := proto.Marshal(&pb.PrefetchPins{Pins: s.listPins()})
	if err == nil {
		_, err = s.service.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_SetPrefetchPins{SetPrefetchPins: &pb.SetPrefetchPins{EncodedPins: encoded}}})
	}
	s.isReplicated = s.isReplicated || err == nil
	return err
}

// replicateLocalPins covers the pins that predate cluster version 4.
func (s *pinSet) replicateLocalPins(ctx context.Context) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isReplicated || len(s.listPins()) == 0 {
		return nil
	}
	return s.replicatePins(ctx)
}

func (s *pinSet) stagePins(duration time.Duration, treePaths []string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, staged := time.Now().UnixNano(), maps.Clone(s.endTimeByPath)
	maps.DeleteFunc(staged, func(_ string, endTime int64) bool { return endTime <= now })
	for _, treePath := range treePaths {
		staged[treePath] = now + int64(duration)
	}
	if duration > 0 && len(staged) > maxPinCount {
		return core.Errorf(core.KindTooLarge, "the site would have %d pins, the limit is %d", len(staged), maxPinCount)
	}
	s.endTimeByPath = staged
	return nil
}

// hasPin is also true for the pin that the latest change has ended, so that a failed change can be repeated.
func (s *pinSet) hasPin(treePath string) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.endTimeByPath[treePath] != 0
}

func (s *pinSet) listPins() []*pb.PrefetchPin {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var pins []*pb.PrefetchPin
	for _, pinnedPath := range slices.Sorted(maps.Keys(s.endTimeByPath)) {
		if endTime := s.endTimeByPath[pinnedPath]; endTime > time.Now().UnixNano() {
			pins = append(pins, &pb.PrefetchPin{Path: []byte(pinnedPath), EndTime: endTime})
		}
	}
	return pins
}

// getPinDuration returns how long the volumes should keep f cached, or zero. A pin applies to any of its names.
func (r *reconciler) getPinDuration(f *file) time.Duration {
	endTime := max(f.readTime, r.pins.getEndTime(f.path))
	if f.inode.GetLinkCount() > 1 && !f.isDirectory() {
		endTime = max(endTime, r.getLinkPinEndTime(core.InodeID(f.inode.GetId())))
	}
	return min(time.Duration(endTime-f.readTime), pinLeaseDuration)
}

// getLinkPinEndTime reads one name of id at a time. After a failure, the next renewal of the pins reads them again.
func (r *reconciler) getLinkPinEndTime(id core.InodeID) (endTime int64) {
	pins := r.pins.listPins()
	if len(pins) == 0 {
		return 0
	}
	_, _ = namespace.ReadView(r.options.View, func(view *namespace.View) (string, error) {
		return view.FindPath(id, func(linkPath string) bool {
			for _, pin := range pins {
				if core.IsWithin(linkPath, string(pin.GetPath())) {
					endTime = max(endTime, pin.GetEndTime())
				}
			}
			return false
		})
	})
	return endTime
}

func (s *pinSet) getEndTime(filePath string) int64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	endTime := s.endTimeByPath["/"]
	for ; len(s.endTimeByPath) > 0 && len(filePath) > 1; filePath = path.Dir(filePath) {
		endTime = max(endTime, s.endTimeByPath[filePath])
	}
	return endTime
}

func (r *reconciler) renewPins(ctx context.Context) error {
	for {
		for _, pin := range r.pins.listPins() {
			inode, err := r.resolvePath(string(pin.GetPath()))
			if err != nil {
				return err
			}
			if inode != 0 {
				r.store.scheduleTask(tableSubtree, 0, newTreeTask(inode, nil))
			}
		}
		for range pinRenewInterval / pinMigrationInterval {
			if err := r.pins.replicateLocalPins(ctx); err != nil {
				return err
			}
			if err := core.SleepUntilTick(ctx, pinMigrationInterval); err != nil {
				return err
			}
		}
	}
}
