package meta

import (
	"cmp"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
)

const (
	// linkCheckTimeout keeps checkHardLinkedFiles, which may run twice, within the timeout of a request.
	linkCheckTimeout     = 2 * time.Second
	maxReportedLinkCount = 8
)

// checkHardLinkedFiles fails if the residency rules of candidate, which combine over all names of a file, leave
// one fewer than two of available, and fewer than it has now. It accepts the files that it has not reached after linkCheckTimeout.
func checkHardLinkedFiles(view *namespace.View, candidate *policy.Policy, available core.LocationSet) error {
	active, err := view.GetPolicy()
	if err != nil || len(policy.SelectNewResidencyRules(active, candidate).Rules()) == 0 {
		return err
	}
	rules, startTime := candidate.SelectRules((*policy.Rule).HasResidency), time.Now()
	for id := range view.ScanHardLinkedInodes() {
		next, err := view.EvaluateRules(rules, id, 0)
		if err != nil || time.Since(startTime) > linkCheckTimeout {
			return err
		}
		allowedCount := (next.Allowed & available).Len()
		if allowedCount >= core.FailureDomainCount {
			continue
		}
		current, objectiveErr := view.GetObjective(id, 0)
		paths, pathsErr := view.GetPaths(id)
		if objectiveErr != nil || allowedCount < (current.Allowed&available).Len() {
			return cmp.Or(objectiveErr, pathsErr, core.Errorf(core.KindInvalid,
				"the residency rules allow %d locations for the file with the hard links %q, expected at least %d; replace a link with a copy",
				allowedCount, paths[:min(len(paths), maxReportedLinkCount)], core.FailureDomainCount))
		}
	}
	return nil
}
