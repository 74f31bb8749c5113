package policy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// maxOverlapComparisons bounds the search for conflicting residency rules, which is exponential at worst.
const maxOverlapComparisons = 20_000_000

func (r *Rule) newError(format string, arguments ...any) error {
	return config.NewLineError(r.Line, "rule %q %w", r.Name, fmt.Errorf(format, arguments...))
}

// validateKeys checks that the rule's keys are consistent with each other.
func (r *Rule) validateKeys() error {
	effects := r.settings
	effects.olderThan, effects.largerThan = settings{}.olderThan, settings{}.largerThan
	isPartialTree := func(segments []string) bool { return segments[len(segments)-1] != recursiveSegment }
	switch {
	case len(r.patterns) == 0:
		return r.newError("has no match key")
	case effects == settings{allowed: core.AllLocations}:
		return r.newError("has no effect; add a key such as place_on")
	case r.confineTo != 0 && r.excludeFrom != 0:
		return r.newError("has both confine_to and exclude_from; use one")
	case r.hasCondition() && (r.HasResidency() || r.HasDurability() || r.HasLive() || r.owner != 0):
		return r.newError("cannot combine when with confine_to, exclude_from, durability, live or owner, which apply from the first byte written")
	case r.HasResidency() && slices.ContainsFunc(r.patterns, isPartialTree):
		return r.newError(`sets residency, so each pattern must be a whole directory tree and end with "/**": temporary names would escape any other pattern`)
	case r.placeOn&^r.allowed != 0:
		return r.newError("has a place_on location that its own confine_to or exclude_from forbids")
	}
	return r.validateSnapshot()
}

// CheckLocations returns an error, with its line, if the policy cannot be met by
// a cluster whose unretired sites and bucket, if it has one, are available.
func (p *Policy) CheckLocations(available core.LocationSet) error {
	var residencyRules []*Rule
	for _, rule := range p.Rules() {
		switch missing := rule.namedLocations &^ available; {
		case missing.Contains(core.LocationBucket):
			return rule.newError("names the bucket, but the cluster has none")
		case missing != 0:
			return rule.newError("names a retired site")
		case rule.HasResidency() && (rule.allowed&available).Len() < core.FailureDomainCount:
			return rule.newError("allows fewer than %d locations, so its files could not survive the loss of one", core.FailureDomainCount)
		case rule.HasResidency():
			residencyRules = append(residencyRules, rule)
		}
	}
	return new(overlapSearch).findConflict(nil, residencyRules, available)
}

// overlapSearch looks for residency rules that match one path and together allow too few locations.
type overlapSearch struct{ comparisonCount int }

// findConflict extends chosen, whose intersection is allowed, with each of candidates, which overlap all of chosen.
func (s *overlapSearch) findConflict(chosen, candidates []*Rule, allowed core.LocationSet) error {
	narrowest := allowed
	for _, rule := range candidates {
		narrowest &= rule.allowed
	}
	if narrowest.Len() >= core.FailureDomainCount {
		return nil
	}
	for index, rule := range candidates {
		narrowed := allowed & rule.allowed
		if narrowed.Len() < core.FailureDomainCount {
			return rule.newError("overlaps %s, and together they allow fewer than %d locations", describeRules(chosen), core.FailureDomainCount)
		}
		var overlapping []*Rule
		for _, other := range candidates[index+1:] {
			s.comparisonCount += len(rule.patterns) * len(other.patterns)
			if s.comparisonCount > maxOverlapComparisons {
				return rule.newError("and the other residency rules need more than %d comparisons to check for conflicts; merge some", maxOverlapComparisons)
			}
			if narrowed&other.allowed != narrowed && rule.canOverlapRule(other) {
				overlapping = append(overlapping, other)
			}
		}
		if err := s.findConflict(append(chosen, rule), overlapping, narrowed); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rule) canOverlapRule(other *Rule) bool {
	return slices.ContainsFunc(r.patterns, func(left []string) bool {
		return slices.ContainsFunc(other.patterns, func(right []string) bool { return canOverlap(left, right) })
	})
}

func describeRules(rules []*Rule) string {
	descriptions := make([]string, len(rules))
	for index, rule := range rules {
		descriptions[index] = fmt.Sprintf("rule %q (line %d)", rule.Name, rule.Line)
	}
	return strings.Join(descriptions, " and ")
}
