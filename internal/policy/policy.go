// Package policy parses placement rules and evaluates them. Evaluation is a
// pure function of the rules, a path, its attributes and a time.
package policy

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The values of keep_versions and keep_inline where no rule sets them.
const (
	DefaultKeepVersions = 24 * time.Hour
	DefaultKeepInline   = 6 * time.Hour
)

// isLiveByDefault returns the value of live for a name or path where no rule sets it.
func isLiveByDefault(name string) bool {
	return strings.HasSuffix(name, ".log") || strings.HasSuffix(name, ".rqlog")
}

// Priority orders pre-sync transfers. A greater value is served first.
type Priority int8

// The values of a rule's priority key.
const (
	PriorityLow Priority = iota - 1
	PriorityNormal
	PriorityHigh
)

// Attributes are the properties of an inode that rules depend on.
type Attributes struct {
	Size        uint64
	ModifyTime  int64 // Unix nanoseconds.
	IsDirectory bool
}

// GetAttributes returns the Attributes of inode.
func GetAttributes(inode *pb.Inode) Attributes {
	return Attributes{
		Size:        inode.GetVersion().GetSize(),
		ModifyTime:  inode.GetModifyTime(),
		IsDirectory: core.IsDirectory(inode),
	}
}

// Objective is the combined effect of the rules that match a path. Allowed,
// Confined, SiteDurability, Live and Owner depend on neither size nor time.
type Objective struct {
	// PlaceOn are the locations that must hold an instance: a subset of Allowed.
	PlaceOn core.LocationSet
	// Allowed are the locations that may hold any byte, cached ones included.
	Allowed core.LocationSet
	// Confined reports that a residency rule matches. Allowed then lacks core.LocationInline.
	Confined       bool
	EvictOrigin    bool
	SiteDurability bool
	// MayDeferOffSiteCopy follows from no rule: a client sets it while its site is in offline mode.
	MayDeferOffSiteCopy bool
	// Live means that the file is saved while it grows, and when its writer is killed.
	Live     bool
	Priority Priority
	// Owner is zero unless a rule names one.
	Owner core.SiteID
	// KeepVersions is the retention of superseded and deleted versions.
	KeepVersions time.Duration
	// KeepInline is the time after its commit at which an inline version moves to volumes.
	KeepInline time.Duration
	// ChangeTime is the earliest time, in Unix nanoseconds, at which another rule
	// starts to match because the file has aged. It is zero if there is none.
	ChangeTime int64
	// Rules are the names of the matching rules, in document order.
	Rules []string
}

// IsBucketOnly reports whether the rules want no instance at any site. That also takes a bucket that is multi_site.
func (o Objective) IsBucketOnly() bool {
	return o.EvictOrigin && o.PlaceOn == core.NewLocationSet(core.LocationBucket)
}

// Rule is one entry of a policy. It is immutable once parsed.
type Rule struct {
	Name string
	Line int

	patterns [][]string // Path segments of each glob, after brace expansion.
	settings
}

// settings is the comparable part of a Rule.
type settings struct {
	olderThan  optional[time.Duration]
	largerThan optional[uint64]

	placeOn        core.LocationSet
	confineTo      core.LocationSet
	excludeFrom    core.LocationSet
	allowed        core.LocationSet // The effect of confineTo or excludeFrom.
	namedLocations core.LocationSet // Every location that the rule requires to exist.
	owner          core.SiteID
	priority       optional[Priority]
	evictOrigin    optional[bool]
	siteDurability optional[bool]
	live           optional[bool]
	keepVersions   optional[time.Duration]
	keepInline     optional[time.Duration]
	hasSnapshot    bool
	snapshot       SnapshotSchedule
}

type optional[T comparable] struct {
	value T
	isSet bool
}

func (o optional[T]) assignTo(target *T) {
	if o.isSet {
		*target = o.value
	}
}

// Policy is a compiled list of rules, safe for concurrent use. A nil *Policy has no rules.
type Policy struct {
	rules []*Rule
	root  *node
}

// Rules returns the rules in document order. The caller must not modify them.
func (p *Policy) Rules() []*Rule {
	if p == nil {
		return nil
	}
	return p.rules
}

// Evaluate returns the objective of the absolute path at time now, in Unix nanoseconds.
func (p *Policy) Evaluate(path string, attributes Attributes, now int64) Objective {
	return p.EvaluateLinks([]string{path}, attributes, now)
}

// EvaluateLinks returns the objective of an inode with several names: a rule
// applies if it matches any of paths, but SiteDurability must hold for all of them.
func (p *Policy) EvaluateLinks(paths []string, attributes Attributes, now int64) Objective {
	var buffer [typicalMatchCount]int
	ruleIndexes := buffer[:0]
	if len(p.Rules()) > 0 {
		for _, path := range paths {
			ruleIndexes = p.appendMatches(ruleIndexes, path, attributes.IsDirectory)
		}
	}
	objective := p.combineRules(ruleIndexes, slices.ContainsFunc(paths, isLiveByDefault), attributes, now)
	if objective.SiteDurability && len(paths) > 1 {
		for _, path := range paths {
			objective.SiteDurability = objective.SiteDurability && p.Evaluate(path, attributes, now).SiteDurability
		}
	}
	return objective
}

// typicalMatchCount sizes the stack buffers of an evaluation. Larger sets spill to the heap.
const typicalMatchCount = 16

func (p *Policy) appendMatches(ruleIndexes []int, path string, isDirectory bool) []int {
	var buffers [2][typicalMatchCount]*node
	states, spare := addState(buffers[0][:0], p.root, true), buffers[1][:0]
	for rest := path; rest != "" && len(states) > 0; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		if name != "" {
			states, spare = advanceStates(spare[:0], states, name, isDirectory || rest != ""), states
		}
	}
	return appendRuleIndexes(ruleIndexes, states)
}

// combineRules applies the rules at ruleIndexes, which it reorders, in document order.
func (p *Policy) combineRules(ruleIndexes []int, defaultLive bool, attributes Attributes, now int64) Objective {
	objective := Objective{Allowed: core.AllLocations, Live: defaultLive, KeepVersions: DefaultKeepVersions, KeepInline: DefaultKeepInline}
	if len(ruleIndexes) == 0 {
		return objective
	}
	slices.Sort(ruleIndexes)
	objective.Rules = make([]string, 0, len(ruleIndexes))
	for _, index := range slices.Compact(ruleIndexes) {
		rule := p.rules[index]
		switch startTime := rule.getStartTime(attributes); {
		case startTime == math.MaxInt64:
		case startTime <= now:
			rule.applyTo(&objective)
		case objective.ChangeTime == 0 || startTime < objective.ChangeTime:
			objective.ChangeTime = startTime
		}
	}
	objective.Confined = objective.Allowed != core.AllLocations
	objective.PlaceOn &= objective.Allowed
	return objective
}

// getStartTime returns the time from which the rule's conditions hold, or math.MaxInt64 if they never do.
func (r *Rule) getStartTime(attributes Attributes) int64 {
	switch {
	case attributes.IsDirectory && r.hasCondition(), r.largerThan.isSet && attributes.Size <= r.largerThan.value:
		return math.MaxInt64
	case r.olderThan.isSet:
		age := int64(r.olderThan.value)
		return min(attributes.ModifyTime, math.MaxInt64-age) + age
	}
	return math.MinInt64
}

func (r *Rule) hasCondition() bool { return r.olderThan.isSet || r.largerThan.isSet }

// HasRetention reports whether the rule has a keep_versions key.
func (r *Rule) HasRetention() bool { return r.keepVersions.isSet }

// HasResidency reports whether the rule has confine_to or exclude_from.
func (r *Rule) HasResidency() bool { return r.allowed != core.AllLocations }

// HasDurability reports whether the rule has a durability key.
func (r *Rule) HasDurability() bool { return r.siteDurability.isSet }

// AffectsArchive reports whether the rule has one of the keys that Objective.IsBucketOnly requires.
func (r *Rule) AffectsArchive() bool { return r.evictOrigin.isSet || r.placeOn != 0 }

// HasLive reports whether the rule has a live key.
func (r *Rule) HasLive() bool { return r.live.isSet }

// Excludes reports whether any residency rule forbids location.
func (p *Policy) Excludes(location core.Location) bool {
	return slices.ContainsFunc(p.Rules(), func(rule *Rule) bool { return !rule.allowed.Contains(location) })
}

// CanArchive reports whether a rule places files on the bucket and nowhere else.
func (p *Policy) CanArchive() bool {
	return slices.ContainsFunc(p.Rules(), func(rule *Rule) bool { return rule.placeOn == core.NewLocationSet(core.LocationBucket) })
}

func (r *Rule) applyTo(objective *Objective) {
	objective.Rules = append(objective.Rules, r.Name)
	objective.PlaceOn |= r.placeOn
	objective.Allowed &= r.allowed
	if r.owner != 0 {
		objective.Owner = r.owner
	}
	r.priority.assignTo(&objective.Priority)
	r.evictOrigin.assignTo(&objective.EvictOrigin)
	r.siteDurability.assignTo(&objective.SiteDurability)
	r.live.assignTo(&objective.Live)
	r.keepVersions.assignTo(&objective.KeepVersions)
	r.keepInline.assignTo(&objective.KeepInline)
}

// HasSiteDurabilityWithin reports whether the absolute path subtree has `durability: site`, and no later rule can revoke that below it.
func (p *Policy) HasSiteDurabilityWithin(subtree string) bool {
	if !p.Evaluate(subtree, Attributes{IsDirectory: true}, 0).SiteDurability {
		return false
	}
	rules := p.Rules()
	for index, rule := range slices.Backward(rules) {
		if rule.HasDurability() && !rule.siteDurability.value && rule.CanMatchWithin(subtree) {
			rules = rules[index+1:]
			break
		}
	}
	return p.SelectRules(func(rule *Rule) bool { return rule.HasDurability() && slices.Contains(rules, rule) }).Evaluate(subtree, Attributes{IsDirectory: true}, 0).SiteDurability
}

// SelectRules returns a policy of the rules for which isSelected is true.
func (p *Policy) SelectRules(isSelected func(*Rule) bool) *Policy {
	return compileRules(slices.DeleteFunc(slices.Clone(p.Rules()), func(rule *Rule) bool { return !isSelected(rule) }))
}
