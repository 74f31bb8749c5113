package policy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
)

// ruleKey identifies a rule by its effect, ignoring its name and line.
type ruleKey struct {
	patterns string
	settings settings
}

func (r *Rule) getKey() ruleKey { return ruleKey{fmt.Sprintf("%q", r.patterns), r.settings} }

// Diff returns a policy of the rules that were added, removed, edited or
// reordered between previous and current. A path that none of its patterns
// matches has the same objective under both.
func Diff(previous, current *Policy) *Policy {
	previousIndexes := map[ruleKey][]int{}
	for index, rule := range previous.Rules() {
		key := rule.getKey()
		previousIndexes[key] = append(previousIndexes[key], index)
	}
	// The unchanged rules are a common subsequence, chosen greedily.
	var changed []*Rule
	isUnchanged := make([]bool, len(previous.Rules()))
	lastIndex := -1
	for _, rule := range current.Rules() {
		key := rule.getKey()
		if indexes := previousIndexes[key]; len(indexes) > 0 && indexes[0] > lastIndex {
			lastIndex, previousIndexes[key] = indexes[0], indexes[1:]
			isUnchanged[lastIndex] = true
		} else {
			changed = append(changed, rule)
		}
	}
	for index, rule := range previous.Rules() {
		if !isUnchanged[index] {
			changed = append(changed, rule)
		}
	}
	return compileRules(changed)
}

// SelectNewResidencyRules returns the residency rules of current that previous does not have.
func SelectNewResidencyRules(previous, current *Policy) *Policy {
	rules := current.SelectRules((*Rule).HasResidency)
	changed := Diff(previous.SelectRules((*Rule).HasResidency), rules).Rules()
	return rules.SelectRules(func(rule *Rule) bool { return slices.Contains(changed, rule) })
}

// EncodePatterns returns the patterns of all rules, for DecodePatterns.
func (p *Policy) EncodePatterns() []string {
	var patterns []string
	for _, rule := range p.Rules() {
		for _, segments := range rule.patterns {
			patterns = append(patterns, strings.Join(segments, "/"))
		}
	}
	return patterns
}

// DecodePatterns returns a policy whose only rule has no effect and matches the
// result of EncodePatterns. It serves to prune a stored tree walk.
func DecodePatterns(patterns []string) *Policy {
	rule := &Rule{settings: settings{allowed: core.AllLocations}}
	for _, pattern := range patterns {
		rule.patterns = append(rule.patterns, strings.Split(pattern, "/"))
	}
	return compileRules([]*Rule{rule})
}
