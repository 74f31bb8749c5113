package policy

import "fmt"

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
