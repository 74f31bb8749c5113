package collector

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// snapshotConcurrency hides the round trips of the snapshots of many directories.
	snapshotConcurrency = 64
	// snapshotRetryInterval follows a failure. Each attempt makes every site preserve what it changes meanwhile.
	snapshotRetryInterval = 30 * time.Second
	snapshotTimeLayout    = "2006-01-02T150405Z"
	maxRulePrefixLength   = 200
)

// snapshotScheduler creates and deletes the scheduled snapshots of the directories that its site owns.
// Periods start at the multiples of a rule's interval since 1970. The snapshots themselves are its only durable state.
type snapshotScheduler struct {
	*Collector
	rules *policy.Policy
	// dueTimeByRule is when each rule's directories are next visited, and expiryTime when the snapshots are.
	dueTimeByRule map[string]time.Time
	expiryTime    time.Time
}

func (s *snapshotScheduler) runPass(ctx context.Context) error {
	rules, err := namespace.ReadView(s.options.View, (*namespace.View).GetPolicy)
	if err != nil {
		return err
	}
	if rules != s.rules {
		s.rules, s.dueTimeByRule, s.expiryTime = rules, map[string]time.Time{}, time.Time{}
	}
	for _, rule := range rules.Rules() {
		if rule.HasSnapshot() && !time.Now().Before(s.dueTimeByRule[rule.Name]) {
			if err := s.createSnapshots(ctx, rule); err != nil {
				return err
			}
		}
	}
	if time.Now().Before(s.expiryTime) {
		return nil
	}
	return s.deleteExpiredSnapshots(ctx)
}

func (s *snapshotScheduler) createSnapshots(ctx context.Context, rule *policy.Rule) error {
	schedule, now := rule.GetSnapshotSchedule(), time.Now()
	periodStart := now.Add(-time.Duration(now.UnixNano() % int64(schedule.Interval)))
	var creations errgroup.Group
	var hasFailed atomic.Bool
	creations.SetLimit(snapshotConcurrency)
	err := s.visitMatches(ctx, rule, func(directory core.InodeID) error {
		isNeeded, err := namespace.ReadView(s.options.View, func(view *namespace.View) (bool, error) {
			return view.NeedsScheduledSnapshot(directory, s.site, rule.Name, periodStart.UnixNano())
		})
		if isNeeded {
			creations.Go(func() error {
				if !s.submitSnapshotChange(ctx, newScheduledCreation(directory, rule)) {
					hasFailed.Store(true)
				}
				return nil
			})
		}
		return err
	})
	err = cmp.Or(creations.Wait(), err)
	delay := schedule.Interval - now.Sub(periodStart)
	if hasFailed.Load() {
		delay = min(delay, time.Since(now)+snapshotRetryInterval)
	}
	s.dueTimeByRule[rule.Name], s.expiryTime = now.Add(delay), time.Time{}
	return err
}

func newScheduledCreation(directory core.InodeID, rule *policy.Rule) *pb.Mutation {
	prefix := strings.ReplaceAll(rule.Name[:min(len(rule.Name), maxRulePrefixLength)], "/", "_")
	return &pb.Mutation{Durable: true, Operation: &pb.Mutation_CreateSnapshot{CreateSnapshot: &pb.CreateSnapshot{
		Directory: uint64(directory), Name: []byte(prefix + "-" + time.Now().UTC().Format(snapshotTimeLayout)), Nonce: core.NewVersionID(),
		Schedule: &pb.SnapshotSchedule{Rule: rule.Name, RetentionNanoseconds: int64(rule.GetSnapshotSchedule().Retention)},
	}}}
}

// visitMatches calls visit for each directory that rule matches, but for none below such a directory, whose snapshot has them.
func (s *snapshotScheduler) visitMatches(ctx context.Context, rule *policy.Rule, visit func(core.InodeID) error) error {
	selected := s.rules.SelectRules(func(other *policy.Rule) bool { return other == rule })
	if len(selected.Evaluate("/", policy.Attributes{IsDirectory: true}, 0).Rules) > 0 {
		return visit(core.RootInode)
	}
	return s.visitMatchesBelow(ctx, core.RootInode, selected.GetScope("/"), visit)
}

func (s *snapshotScheduler) visitMatchesBelow(ctx context.Context, directory core.InodeID, scope policy.Scope, visit func(core.InodeID) error) error {
	for afterName, hasMore := []byte(nil), scope.CanMatchBelow(); hasMore; hasMore = afterName != nil {
		var subdirectories []*pb.DirectoryEntry
		err := s.options.View(func(view *namespace.View) (err error) {
			subdirectories, afterName, err = view.ListSubdirectories(directory, afterName, core.MaxListCount)
			return cmp.Or(err, ctx.Err())
		})
		for _, entry := range subdirectories {
			switch child, name := core.InodeID(entry.GetInode().GetId()), string(entry.GetName()); {
			case err != nil:
			case scope.MatchesEntry(name, true):
				err = visit(child)
			default:
				err = s.visitMatchesBelow(ctx, child, scope.EnterDirectory(name), visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getRemainingRetention applies the present retention of the snapshot's rule or, if that is gone, the one at its creation.
func (s *snapshotScheduler) getRemainingRetention(snapshot *pb.Snapshot) time.Duration {
	if snapshot.Schedule == nil || snapshot.Pending {
		return math.MaxInt64
	}
	retention, rules := time.Duration(snapshot.Schedule.RetentionNanoseconds), s.rules.Rules()
	if index := slices.IndexFunc(rules, func(rule *policy.Rule) bool { return rule.HasSnapshot() && rule.Name == snapshot.Schedule.Rule }); index >= 0 {
		retention = rules[index].GetSnapshotSchedule().Retention
	}
	return retention - max(time.Since(time.Unix(0, snapshot.CreateTime)), 0)
}

func (s *snapshotScheduler) deleteExpiredSnapshots(ctx context.Context) error {
	delay := snapshotRetryInterval // A directory may get this site as its owner meanwhile.
	for afterID, hasMore := uint64(0), true; hasMore; {
		page, err := namespace.ReadView(s.options.View, func(view *namespace.View) ([]*pb.Snapshot, error) {
			return view.ListAllSnapshots(afterID, expiryPageSize)
		})
		if err != nil {
			return err
		}
		for _, snapshot := range page {
			if afterID = snapshot.Id; s.getRemainingRetention(snapshot) > 0 {
				delay = min(delay, s.getRemainingRetention(snapshot))
			} else if s.ownsInode(snapshot.Directory) {
				request := &pb.DeleteSnapshot{Directory: snapshot.Directory, Id: snapshot.Id}
				s.submitSnapshotChange(ctx, &pb.Mutation{Operation: &pb.Mutation_DeleteSnapshot{DeleteSnapshot: request}})
			}
		}
		hasMore = len(page) == expiryPageSize
	}
	s.expiryTime = time.Now().Add(delay)
	return nil
}
