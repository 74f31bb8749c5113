package policy

import "time"

// GetLongestRetention returns an upper bound of keep_versions for the directory and every path below it.
func (s Scope) GetLongestRetention() time.Duration {
	// A rule that matches the whole tree overrides the default and all earlier rules.
	longest, overridingIndex := DefaultKeepVersions, -1
	for _, state := range s.states {
		for _, index := range state.ruleIndexes {
			if rule := s.policy.rules[index]; state.isRecursive && rule.HasRetention() && !rule.hasCondition() && index > overridingIndex {
				longest, overridingIndex = rule.keepVersions.value, index
			}
		}
	}
	for _, state := range s.states {
		for _, index := range state.retentionRuleIndexes {
			if index > overridingIndex {
				longest = max(longest, s.policy.rules[index].keepVersions.value)
			}
		}
	}
	return longest
}
