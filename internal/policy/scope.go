package policy

import (
	"iter"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
)

// Scope is a policy narrowed to one directory. A tree walk that carries a Scope
// matches each name once instead of each path from the root. It is immutable.
type Scope struct {
	policy *Policy
	states []*node
}

// GetScope returns the Scope of the directory at an absolute path.
func (p *Policy) GetScope(directory string) Scope {
	if p == nil {
		return Scope{}
	}
	scope := Scope{policy: p, states: addState(nil, p.root, true)}
	for name := range strings.SplitSeq(directory, "/") {
		if name != "" {
			scope = scope.EnterDirectory(name)
		}
	}
	return scope
}

// EnterDirectory returns the Scope of the subdirectory called name.
func (s Scope) EnterDirectory(name string) Scope {
	return Scope{policy: s.policy, states: advanceStates(nil, s.states, name, true)}
}

// EvaluateEntry returns the objective of the directory's entry called name.
func (s Scope) EvaluateEntry(name string, attributes Attributes, now int64) Objective {
	var stateBuffer [typicalMatchCount]*node
	var indexBuffer [typicalMatchCount]int
	states := advanceStates(stateBuffer[:0], s.states, name, attributes.IsDirectory)
	return s.policy.combineRules(appendRuleIndexes(indexBuffer[:0], states), isLiveByDefault(name), attributes, now)
}

// EvaluateEntries is EvaluateLinks for names that are given with the Scope of their directory.
func (p *Policy) EvaluateEntries(entries iter.Seq2[Scope, string], attributes Attributes, now int64) Objective {
	var ruleIndexes []int
	defaultLive, isSiteDurable := false, true
	for scope, name := range entries {
		matches := appendRuleIndexes(nil, advanceStates(nil, scope.states, name, attributes.IsDirectory))
		ruleIndexes = append(ruleIndexes, matches...)
		slices.Sort(ruleIndexes)
		ruleIndexes = slices.Compact(ruleIndexes)
		defaultLive = defaultLive || isLiveByDefault(name)
		isSiteDurable = isSiteDurable && p.combineRules(matches, false, attributes, now).SiteDurability
	}
	objective := p.combineRules(ruleIndexes, defaultLive, attributes, now)
	objective.SiteDurability = objective.SiteDurability && isSiteDurable
	return objective
}

// CanMatchBelow reports whether a rule's pattern can match a path below the directory.
func (s Scope) CanMatchBelow() bool {
	return slices.ContainsFunc(s.states, (*node).canConsumeSegment)
}

// IsEquivalent reports that the same rules match each relative path below both
// directories, which must be scopes of one Policy. A false result is conservative.
func (s Scope) IsEquivalent(other Scope) bool {
	return haveSameStates(s.states, other.states, (*node).canConsumeSegment)
}

func haveSameStates(left, right []*node, isRelevant func(*node) bool) bool {
	isSubset := func(subset, superset []*node) bool {
		return !slices.ContainsFunc(subset, func(state *node) bool { return isRelevant(state) && !slices.Contains(superset, state) })
	}
	return isSubset(left, right) && isSubset(right, left)
}

// CanMatchBelow reports whether a rule's pattern can match a path below directory.
func (p *Policy) CanMatchBelow(directory string) bool { return p.GetScope(directory).CanMatchBelow() }

// GetAllowed returns the locations that residency rules allow for the files in directory.
func (p *Policy) GetAllowed(directory string) core.LocationSet {
	return p.Evaluate(directory, Attributes{IsDirectory: true}, 0).Allowed
}

// CrossesResidency reports whether renaming or linking source to destination
// must fail with EXDEV: it changes the allowed locations of the file or, for a
// directory, can change those of a path below it.
func (p *Policy) CrossesResidency(source, destination string, isDirectory bool) bool {
	if p == nil || p.root.forbiddenBelow == 0 {
		return false
	}
	attributes := Attributes{IsDirectory: isDirectory}
	allowed := p.Evaluate(source, attributes, 0).Allowed
	if allowed != p.Evaluate(destination, attributes, 0).Allowed {
		return true
	}
	canNarrow := func(state *node) bool { return state.forbiddenBelow&allowed != 0 }
	return isDirectory && !haveSameStates(p.GetScope(source).states, p.GetScope(destination).states, canNarrow)
}

// MatchesEntry reports whether a rule's pattern matches the directory's entry called name.
func (s Scope) MatchesEntry(name string, isDirectory bool) bool {
	var buffer [typicalMatchCount]*node
	return slices.ContainsFunc(advanceStates(buffer[:0], s.states, name, isDirectory), func(state *node) bool { return len(state.ruleIndexes) > 0 })
}
