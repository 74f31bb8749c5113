package history

import "slices"

// findWinner returns the competitor that succeeded, or nil. A second one is a violation.
func (c *checker) findWinner(competitors []*Operation) *Operation {
	winners := selectOperations(competitors, (*Operation).isOK)
	if len(winners) == 0 {
		return nil
	}
	for _, other := range winners[1:] {
		c.report.addViolation(PromiseConvergent, other, "succeeded, but so did %v", winners[0])
	}
	return winners[0]
}

// checkClaims checks the exclusive creations of one path.
func (c *checker) checkClaims(claims, retries, finals []*Operation) {
	if len(claims) == 0 {
		return
	}
	winner, candidates := c.findWinner(slices.Concat(claims, retries)), selectOperations(claims, (*Operation).mayTakeEffect)
	for _, claim := range claims {
		if claim.Outcome == OutcomeRefused && c.hasEveryHistory && (len(candidates) == 0 || c.isBefore(claim.End, candidates[0].Start)) {
			c.report.addViolation(PromiseConvergent, claim, "returned EEXIST, but no other client had created the name")
		}
	}
	if winner != nil && len(finals) > 0 && (!finals[0].isOK() || finals[0].Version != winner.Version) {
		c.report.addViolation(PromiseDurable, finals[0], "does not show %v", winner)
	}
}

// checkRenames checks that what was staged at source ends under exactly one name, or at most one if the stage was unprotected.
func (c *checker) checkRenames(source string, stages, renames []*Operation) {
	winner := c.findWinner(renames)
	// A name that no audit could read is already a violation, and is not known to be absent.
	isUnread := func(operation *Operation) bool { return len(c.listFinalReads(operation.Path)) == 0 }
	if len(stages) == 0 || !stages[0].isOK() && !c.unprotectedStages[source] || isUnread(stages[0]) || slices.ContainsFunc(renames, isUnread) {
		return
	}
	version := stages[0].Version
	holdsVersion := func(path string) bool {
		return slices.ContainsFunc(c.listFinalReads(path), func(read *Operation) bool { return read.Version == version })
	}
	if c.unprotectedStages[source] {
		paths := []string{source + TemporarySuffix, source}
		for _, rename := range renames {
			paths = append(paths, rename.Path)
		}
		slices.Sort(paths)
		if found := slices.DeleteFunc(slices.Compact(paths), func(path string) bool { return !holdsVersion(path) }); len(found) > 1 {
			c.report.addViolation(PromiseAllOrNothing, stages[0], "left its content under the names %q", found)
		}
		return
	}
	isAtSource := holdsVersion(source)
	applied := selectOperations(renames, func(rename *Operation) bool {
		if rename.Kind == KindPublish { // A later publish may have replaced it, even before any read.
			return c.survivingVersions[version] || !isAtSource
		}
		return holdsVersion(rename.Path)
	})
	switch {
	case winner != nil && (isAtSource || !slices.Contains(applied, winner)):
		c.report.addViolation(PromiseDurable, winner, "is not reflected in the final state of %s and its destination", source)
	case len(applied) == 0 && !isAtSource:
		c.report.addViolation(PromiseAllOrNothing, renames[0], "left neither %s nor a destination", source)
	case len(applied) > 1 || len(applied) == 1 && isAtSource:
		c.report.addViolation(PromiseAllOrNothing, applied[0], "left the content of %s under two names", source)
	case len(applied) == 1 && !applied[0].mayTakeEffect():
		c.report.addViolation(PromiseAllOrNothing, applied[0], "was refused, but took effect")
	}
}
