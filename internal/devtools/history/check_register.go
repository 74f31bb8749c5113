package history

import (
	"cmp"
	"slices"
	"sort"
)

// A register is a path whose versions replace each other. Reads are not linearizable
// across sites, so the checker derives lower bounds from the promises instead. A read
// violates a bound if its version took effect before the write of the bound began.
type register struct {
	*checker
	// effectDeadlines has, for each version, a time by which it took effect if it ever did.
	effectDeadlines map[Version]Time
	bounds          map[boundScope][]lowerBound
}

// boundScope selects the reads that a promise binds: those of a site, or with an empty site, of a client.
type boundScope struct {
	promise Promise
	site    string
	client  int
}

// lowerBound means that a read which starts after time must return version or a newer one.
type lowerBound struct {
	time    Time
	version Version
	cause   *Operation
}

func (c *checker) indexManifestReads() {
	c.manifestReads = map[string][]*Operation{}
	for _, operation := range c.operations {
		for path := range operation.References {
			c.manifestReads[path] = append(c.manifestReads[path], operation)
		}
	}
}

func (c *checker) checkRegister(path string, operations []*Operation) {
	r := register{checker: c, effectDeadlines: map[Version]Time{}, bounds: map[boundScope][]lowerBound{}}
	// A commit is conditional, so a save that failed never replaces a later one, not even by a retry.
	for _, save := range selectKind(operations, KindSave) {
		r.effectDeadlines[save.Version] = save.End
	}
	observations := c.listObservations(operations)
	sites := groupOperations(observations, func(operation *Operation) string { return operation.Site })
	for _, observation := range observations {
		r.addObservation(observation, sites)
	}
	// A retry bounds later reads, but is no observation: it may only have found an earlier commit.
	for _, retry := range selectOperations(selectKind(operations, KindRetry), (*Operation).isOK) {
		r.addObservation(retry, sites)
	}
	for _, read := range c.manifestReads[path] {
		if version := read.References[path]; c.survivingVersions[version] {
			r.addLocalBound(PromiseCausal, version, read)
		}
	}
	r.accumulateBounds()
	regressionCount := c.report.ViolationCounts[PromiseMonotonic] + c.report.ViolationCounts[PromiseDurable]
	for _, observation := range observations {
		if observation.Kind.isRead() {
			r.checkBounds(observation)
		}
	}
	// A regression is also a cycle in the order of versions, which needs no second report.
	if regressionCount == c.report.ViolationCounts[PromiseMonotonic]+c.report.ViolationCounts[PromiseDurable] {
		c.checkVersionOrder(sites)
	}
}

// listObservations returns the operations that show which version was current at
// their site, at some time between their start and end, with that version in Version.
func (c *checker) listObservations(operations []*Operation) []*Operation {
	saves, unlinks := selectKind(operations, KindSave), selectKind(operations, KindUnlink)
	// Only its host unlinks a file, so the unlink is missing only if that history is incomplete.
	mayLackUnlink := len(unlinks) == 0 && slices.ContainsFunc(operations, func(operation *Operation) bool {
		return operation.IsTemporary && !c.completeClients[operation.Host]
	})
	var observations []*Operation
	for _, operation := range operations {
		version, isKnown := operation.Version, operation.isOK()
		switch {
		case operation.Kind == KindReread, operation.Kind == KindRetry, operation.Outcome == OutcomeAbsent && mayLackUnlink:
			isKnown = false
		case operation.Kind.isRead() && operation.Outcome == OutcomeAbsent:
			version, isKnown = c.resolveAbsence(operation, unlinks, observations)
		case operation.Kind == KindStat && isKnown:
			version, isKnown = c.resolveSize(operation, saves)
		}
		if isKnown && !c.mayBeUncommitted(operation, version) {
			observation := *operation
			observation.Version = version
			observations = append(observations, &observation)
		}
	}
	return observations
}

// resolveAbsence decides whether an ENOENT shows the state before the file's creation or after its removal.
func (c *checker) resolveAbsence(read *Operation, unlinks, earlier []*Operation) (version Version, isKnown bool) {
	if len(unlinks) == 0 || c.isBefore(read.End, unlinks[0].Start) {
		return Version{}, true
	}
	return unlinks[0].Version, slices.ContainsFunc(earlier, func(other *Operation) bool {
		return other.Site == read.Site && !other.Version.IsZero() && c.isBefore(other.End, read.Start)
	})
}

// resolveSize returns the version that stat showed, if only one has that size.
func (c *checker) resolveSize(stat *Operation, saves []*Operation) (version Version, isKnown bool) {
	matches := selectOperations(saves, func(save *Operation) bool { return save.Size == stat.Size && !c.isBefore(stat.End, save.Start) })
	if len(matches) == 0 && c.completeClients[stat.Host] {
		c.report.addViolation(PromiseAtomic, stat, "returned the size %d, which no version has", stat.Size)
	}
	if len(matches) != 1 || !c.completeClients[stat.Host] {
		return Version{}, false
	}
	return matches[0].Version, true
}

func (r *register) addObservation(observation *Operation, sites map[string][]*Operation) {
	version := observation.Version
	if deadline, exists := r.effectDeadlines[version]; !exists || observation.End < deadline {
		r.effectDeadlines[version] = observation.End
	}
	if !r.isBinding(observation) {
		return
	}
	r.addLocalBound(PromiseMonotonic, version, observation)
	for site := range sites {
		deadline := r.outages.getVisibilityDeadline(observation.End, observation.Site, site)
		r.addBound(boundScope{promise: PromiseTimely, site: site}, lowerBound{deadline.add(r.uncertainty), version, observation})
	}
	if !observation.Kind.isRead() {
		r.addBound(boundScope{promise: PromiseDurable}, lowerBound{0, version, observation})
	}
}

// isBinding reports whether observation shows a write that cannot have been lost with a site.
func (c *checker) isBinding(observation *Operation) bool {
	return !observation.Version.IsZero() && (c.survivingVersions[observation.Version] || !c.outages.losesStateAfter(observation))
}

// addLocalBound binds the site of cause and, without clock uncertainty, its client.
func (r *register) addLocalBound(promise Promise, version Version, cause *Operation) {
	r.addBound(boundScope{promise: promise, site: cause.Site}, lowerBound{cause.End.add(r.uncertainty), version, cause})
	r.addBound(boundScope{promise: promise, client: cause.Client}, lowerBound{cause.End, version, cause})
}

func (r *register) addBound(scope boundScope, bound lowerBound) {
	r.bounds[scope] = append(r.bounds[scope], bound)
}

// accumulateBounds sorts the bounds by time, and raises each to the highest before it.
func (r *register) accumulateBounds() {
	for _, bounds := range r.bounds {
		slices.SortFunc(bounds, func(a, b lowerBound) int { return cmp.Compare(a.time, b.time) })
		for index := 1; index < len(bounds); index++ {
			if previous := bounds[index-1]; previous.version.Time >= bounds[index].version.Time {
				bounds[index].version, bounds[index].cause = previous.version, previous.cause
			}
		}
	}
}

// checkBounds reports the first promise whose bound read violates.
func (r *register) checkBounds(read *Operation) {
	scopes := []boundScope{
		{promise: PromiseMonotonic, site: read.Site},
		{promise: PromiseMonotonic, client: read.Client},
		{promise: PromiseCausal, site: read.Site},
		{promise: PromiseCausal, client: read.Client},
		{promise: PromiseTimely, site: read.Site},
	}
	if read.Kind == KindFinal {
		scopes = slices.Insert(scopes, 0, boundScope{promise: PromiseDurable})
	}
	for _, scope := range scopes {
		bounds := r.bounds[scope]
		count := sort.Search(len(bounds), func(index int) bool { return bounds[index].time >= read.Start })
		if count == 0 {
			continue
		}
		if scope.site != "" || scope.promise == PromiseDurable {
			r.report.BoundReadCounts[scope.promise]++
		}
		if bound := bounds[count-1]; read.Version.IsZero() || r.isBefore(r.effectDeadlines[read.Version], bound.version.Time) {
			r.report.addViolation(scope.promise, read, "is older than %v, known from %v", bound.version, bound.cause)
			return
		}
	}
}
