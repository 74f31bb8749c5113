package placement

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// The survey of the whole namespace runs every surveyInterval, and on request,
	// but for at most 1/surveyIdleFactor of the time unless it is outdated.
	surveyInterval   = 10 * time.Minute
	surveyIdleFactor = 20
)

// surveyBuilder sums the plans of files.
type surveyBuilder struct {
	survey     *pb.Survey
	topology   topology
	ruleByName map[string]*pb.RuleAlignment
	// counted are the usages whose file count already includes the file being added.
	counted []*pb.FileUsage
	// isAdded has the IDs of the files with several names that were added.
	isAdded map[uint64]bool
}

func newSurveyBuilder(topology topology, ruleNames []string, revision uint64) *surveyBuilder {
	b := &surveyBuilder{topology: topology, isAdded: map[uint64]bool{}, ruleByName: map[string]*pb.RuleAlignment{}, survey: &pb.Survey{
		PolicyRevision: revision, Locations: map[uint32]*pb.LocationUsage{},
		Total: &pb.FileUsage{}, Misaligned: &pb.FileUsage{}, Unprotected: &pb.FileUsage{}, SiteDurability: &pb.FileUsage{},
		Archived: &pb.FileUsage{}, Unarchivable: &pb.FileUsage{},
	}}
	for _, name := range ruleNames {
		alignment := &pb.RuleAlignment{Name: name, Matched: &pb.FileUsage{}, Misaligned: &pb.FileUsage{}}
		b.survey.Rules, b.ruleByName[name] = append(b.survey.Rules, alignment), alignment
	}
	return b
}

func (b *surveyBuilder) addFiles(files []*file) {
	for _, f := range files {
		b.survey.HasResidency = b.survey.HasResidency || f.objective.Confined
		if b.topology.needsOwnerChange(f) {
			b.survey.OwnerChangeCount++
			b.addMisalignedPath(f)
		} else if id := f.inode.GetId(); !f.isDirectory() && !b.isAdded[id] {
			b.addFile(f)
			if f.inode.GetLinkCount() > 1 {
				b.isAdded[id] = true
			}
		}
	}
}

func (b *surveyBuilder) addFile(f *file) {
	b.counted = b.counted[:0]
	isAligned := true
	for plan := range b.topology.planChunks(f) {
		isAligned = isAligned && plan.isAligned()
		b.addChunk(f, plan)
	}
	size := f.current.GetSize()
	if !isAligned {
		b.addBytes(b.survey.Misaligned, size)
		b.addMisalignedPath(f)
	}
	if f.current == nil {
		return
	}
	b.addBytes(b.survey.Total, size)
	for _, name := range f.objective.Rules {
		// The rule is unknown if the policy changed during the walk.
		if rule := b.ruleByName[name]; rule != nil {
			b.addBytes(rule.Matched, size)
			if !isAligned {
				b.addBytes(rule.Misaligned, size)
			}
		}
	}
}

func (b *surveyBuilder) addChunk(f *file, plan chunkPlan) {
	length := uint64(plan.chunk.GetLength())
	if plan.chunk.GetArchived() {
		b.addBytes(b.survey.Archived, length)
	} else if blocker := b.topology.archiveBlocker; blocker != nil && f.objective.IsBucketOnly() {
		b.addBytes(b.survey.Unarchivable, length)
		b.survey.ArchiveBlocker = blocker.Error()
	}
	if !b.topology.isProtected(plan) {
		b.addBytes(b.survey.Unprotected, length)
		if f.objective.SiteDurability {
			b.addBytes(b.survey.SiteDurability, length)
		} else {
			for location := range (plan.held & b.topology.counting).All() {
				b.addBytes(b.getLocationUsage(location).Sole, length)
			}
		}
	}
	for location := range plan.held.All() {
		usage := b.getLocationUsage(location)
		if plan.isCurrent {
			b.addBytes(usage.Current, length)
		} else {
			b.addBytes(usage.Retained, length)
		}
		if !plan.desired.Contains(location) {
			b.addBytes(usage.ToDrop, length)
		}
	}
	for target := range plan.getMissing().All() {
		b.addBytes(b.getLocationUsage(target).ToAdd, length)
		if target == core.LocationBucket {
			b.addBytes(b.getLinkUsage(b.topology.chooseUploader(f, plan), target), length)
		} else if sources := plan.held & b.topology.counting; sources != 0 && !plan.held.Contains(core.LocationInline) {
			// Volumes spread fetches over the sources, as the hash does.
			b.addBytes(b.getLinkUsage(chooseLocation(sources, plan.chunk.GetChecksum()), target), length)
		}
	}
}

func (b *surveyBuilder) addBytes(usage *pb.FileUsage, byteCount uint64) {
	usage.ByteCount += byteCount
	if !slices.Contains(b.counted, usage) {
		usage.FileCount++
		b.counted = append(b.counted, usage)
	}
}

func (b *surveyBuilder) addMisalignedPath(f *file) {
	if len(b.survey.MisalignedPaths) < maxListedCount {
		b.survey.MisalignedPaths = append(b.survey.MisalignedPaths, []byte(f.path))
	}
}

func (b *surveyBuilder) getLocationUsage(location core.Location) *pb.LocationUsage {
	usage := b.survey.Locations[uint32(location)]
	if usage == nil {
		usage = &pb.LocationUsage{Current: &pb.FileUsage{}, Retained: &pb.FileUsage{}, ToAdd: &pb.FileUsage{}, ToDrop: &pb.FileUsage{}, Sole: &pb.FileUsage{}}
		b.survey.Locations[uint32(location)] = usage
	}
	return usage
}

func (b *surveyBuilder) getLinkUsage(from, to core.Location) *pb.FileUsage {
	for _, link := range b.survey.Links {
		if link.GetFrom() == uint32(from) && link.GetTo() == uint32(to) {
			return link.GetUsage()
		}
	}
	link := &pb.LinkUsage{From: uint32(from), To: uint32(to), Usage: &pb.FileUsage{}}
	b.survey.Links = append(b.survey.Links, link)
	return link.GetUsage()
}

// surveyTree passes the totals so far to report after each page. See treeWalk for concurrency.
func (r *reconciler) surveyTree(ctx context.Context, request *pb.SurveyRequest, concurrency int, report func(*pb.Survey) error) (*pb.Survey, error) {
	state, err := r.readState()
	if err != nil {
		return nil, err
	}
	walk := treeWalk{task: newTreeTask(core.InodeID(request.GetInode()), nil), policy: state.policy, concurrency: concurrency}
	if request.GetWithDeleted() {
		includeDeleted(walk.task)
	}
	if request.PolicySource != nil {
		walk.policy, err = policy.ParseCandidate(request.PolicySource, state.sites, state.locations.Contains(core.LocationBucket))
		if err != nil {
			return nil, err
		}
		walk.task.Patterns = policy.Diff(state.policy, walk.policy).EncodePatterns()
		if walk.task.Patterns == nil {
			walk.task = nil
		}
	}
	topology := r.getTopology() // It follows a retirement only at its next poll.
	topology.existing, topology.counting = topology.existing&state.locations, topology.counting&state.locations
	builder := newSurveyBuilder(topology, listVisibleRules(ctx, walk.policy), state.document.GetRevision())
	err = r.walkTree(ctx, walk, func(files []*file) error {
		builder.addFiles(files)
		return report(builder.survey)
	})
	if err == nil && !builder.survey.HasResidency && !request.GetWithDeleted() && request.PolicySource == nil {
		err = r.visitConfinedDeletedFiles(ctx, core.InodeID(request.GetInode()), state.policy, func(files []*file) error {
			builder.survey.HasResidency = builder.survey.HasResidency || len(files) > 0
			return report(builder.survey)
		})
	}
	return builder.survey, err
}

// visitConfinedDeletedFiles is walkTree for the deleted files below id that a residency rule matches.
func (r *reconciler) visitConfinedDeletedFiles(ctx context.Context, id core.InodeID, rules *policy.Policy, visit func([]*file) error) error {
	root, err := r.loadFile(id)
	if root == nil || err != nil {
		return err
	}
	patterns := rules.SelectRules(func(rule *policy.Rule) bool { return rule.HasResidency() && rule.CanMatchWithin(root.path) }).EncodePatterns()
	if len(patterns) == 0 {
		return nil
	}
	task := includeDeleted(newTreeTask(id, patterns))
	task.Stack = slices.DeleteFunc(task.Stack, func(position *pb.WalkPosition) bool { return position.GetAfterExpiry() == nil })
	return r.walkTree(ctx, treeWalk{task: task, policy: rules}, visit)
}

// completedSurvey is a survey of the whole namespace.
type completedSurvey struct {
	survey    *pb.Survey
	startTime time.Time
	counting  core.LocationSet // At startTime.
}

// isOutdated reports whether a change since the start of completed may have changed which files are protected.
func (r *reconciler) isOutdated(completed *completedSurvey) bool {
	state, err := r.readState()
	return err != nil || state.document.GetRevision() != completed.survey.GetPolicyRevision() || r.getTopology().counting&state.locations != completed.counting
}

// runSurveys keeps a survey of the whole namespace for status requests and metrics.
// Nobody waits for it, so it uses one processor.
func (r *reconciler) runSurveys(ctx context.Context) error {
	defer misalignedBytes.Set(0)
	defer unprotectedBytes.Set(0)
	defer siteDurabilityBytes.Set(0)
	for {
		select {
		case <-r.surveyRequests:
		case <-time.After(surveyInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		startTime, counting := time.Now(), r.getTopology().counting
		survey, err := r.surveyTree(ctx, &pb.SurveyRequest{Inode: uint64(core.RootInode)}, 1, func(*pb.Survey) error { return nil })
		if err != nil {
			return err
		}
		misalignedBytes.Set(float64(survey.GetMisaligned().GetByteCount()))
		unprotectedBytes.Set(float64(survey.GetUnprotected().GetByteCount() - survey.GetSiteDurability().GetByteCount()))
		siteDurabilityBytes.Set(float64(survey.GetSiteDurability().GetByteCount()))
		completed := &completedSurvey{survey: survey, startTime: startTime, counting: counting}
		r.latestSurvey.Store(completed)
		r.surveyed.Broadcast()
		for endTime := time.Now().Add(surveyIdleFactor * time.Since(startTime)); time.Now().Before(endTime) && !r.isOutdated(completed); {
			if err := core.Sleep(ctx, min(time.Until(endTime), topologyPollInterval)); err != nil {
				return err
			}
		}
	}
}

// getLatestSurvey requests a new survey. It returns the previous one, if any, if that takes longer than statusTimeout.
func (r *reconciler) getLatestSurvey(ctx context.Context) *pb.PlacementStatus {
	requestTime := time.Now()
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	_ = r.surveyed.WaitUntil(ctx, func() bool {
		if latest := r.latestSurvey.Load(); latest != nil && !latest.startTime.Before(requestTime) {
			return true
		}
		select {
		case r.surveyRequests <- struct{}{}:
		default:
		}
		return false
	})
	latest := r.latestSurvey.Load()
	if latest == nil {
		return &pb.PlacementStatus{}
	}
	return &pb.PlacementStatus{Survey: latest.survey, SurveyTime: latest.startTime.UnixNano(), SurveyOutdated: r.isOutdated(latest)}
}
