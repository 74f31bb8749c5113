package history

import (
	"path"
	"slices"
)

// checkOutcome checks what one operation shows by itself.
func (c *checker) checkOutcome(operation *Operation) {
	switch {
	case operation.Outcome == OutcomeCorrupt:
		c.report.addViolation(PromiseAtomic, operation, "did not return one whole version")
	case operation.Outcome == OutcomeAbsent && operation.Kind != KindRead && operation.Kind != KindStat && operation.Kind != KindMove:
		c.report.addViolation(PromiseCutOff, operation, "returned ENOENT for a name that exists: %s", operation.Error)
	case operation.isIndeterminate():
		if promise := c.findPromiseOfSuccess(operation); promise != "" {
			c.report.addViolation(promise, operation, "failed, which no fault at that time permits")
		}
	case operation.Kind == KindReread && c.hasChangedVersion(operation):
		c.report.addViolation(PromiseAtomic, operation, "used a descriptor that had opened another version (%v, size %d)", operation.Previous, operation.Size)
	case operation.Kind.isRead(), operation.Kind == KindRetry && operation.isOK():
		c.checkOrigin(operation, operation.Version)
	}
	if operation.Kind != KindAudit {
		c.checkDuration(operation)
	}
}

func (c *checker) hasChangedVersion(reread *Operation) bool {
	if reread.Previous.IsZero() {
		write := c.writeByVersion[reread.Version]
		return write != nil && write.Size != reread.Size
	}
	return reread.Version != reread.Previous
}

// checkOrigin checks that some write may have put version where reader found it.
func (c *checker) checkOrigin(reader *Operation, version Version) {
	switch write := c.writeByVersion[version]; {
	case version.IsZero():
	case write == nil:
		if c.completeClients[version.Client] {
			c.report.addViolation(PromiseAtomic, reader, "found %v, which no client wrote", version)
		}
	case write.Kind == KindStage || write.Source == reader.Path: // checkRenames locates these.
	case c.unprotectedStages[write.Source] && write.Source+TemporarySuffix == reader.Path: // The surviving records end inside the stage.
	case write.Path != reader.Path || c.isBefore(reader.End, write.Start):
		c.report.addViolation(PromiseAtomic, reader, "found the content of %v", write)
	case !write.mayTakeEffect():
		c.report.addViolation(PromiseAllOrNothing, reader, "found the content of %v", write)
	}
}

// findPromiseOfSuccess returns the promise that a failure of operation breaks, or "" if a fault permits one.
func (c *checker) findPromiseOfSuccess(operation *Operation) Promise {
	outages := c.outages.selectDuring(operation)
	isCutOff := outages.affectsLocation(operation.Site)
	switch {
	case operation.Kind == KindFinal || operation.Kind == KindAudit:
		return PromiseNoDanglingName
	case outages.affectsClient(operation.Client), outages.stopsSite(operation.Site):
		return ""
	case isCutOff && (operation.Kind == KindStat || operation.IsHeld || c.isPinned(operation)):
		return PromiseCutOff
	case outages.mustSucceedOffline(operation), c.hasFailedEarly(operation):
		return PromiseAvailable
	case isCutOff, outages.affectsTwoLocationsAtOnce(), outages.affectsArchivedRead(operation):
		return ""
	case operation.Kind.isRead():
		return PromiseNoDanglingName
	case c.mayAffectOwner(operation, outages), c.lossReports[operation]:
		return ""
	}
	return PromiseAvailable
}

// isPinned reports whether the site of read has pinned its file, and no fault since then may have destroyed the cache.
func (c *checker) isPinned(read *Operation) bool {
	return read.PrefetchTime != 0 && !slices.ContainsFunc(c.faults, func(fault Fault) bool {
		mayLoseCache := fault.VolumeSite == read.Site || !fault.IsPartition && slices.Contains(fault.Locations, read.Site)
		return mayLoseCache && fault.getOverlap(read.PrefetchTime.add(-c.uncertainty), read.End.add(c.uncertainty)) > 0
	})
}

// hasFailedEarly reports whether a save in its client's own directory failed in a close that had to wait for the outage.
func (c *checker) hasFailedEarly(operation *Operation) bool {
	return operation.HasFailedInClose && operation.Kind == KindSave && operation.Host == operation.Client &&
		operation.End < c.outages.findOutageStart(operation.End).add(minSaveWait)
}

// indexLossReports finds each client's first fsync of a directory after a restore of its
// site, if the client had changed that directory before without making the change durable.
func (c *checker) indexLossReports() {
	type clientDirectory struct {
		client int
		path   string
	}
	c.lossReports = map[*Operation]bool{}
	mayBeLost := map[clientDirectory]bool{}
	for _, operation := range c.operations {
		key := clientDirectory{operation.Client, path.Dir(operation.Path)}
		syncsDirectory := operation.Kind == KindUnlink || operation.Kind == KindClaim && operation.Version.IsZero()
		precedesRestore := operation.isIndeterminate() && c.outages.losesStateAfter(operation)
		switch {
		case len(operation.LaterCalls) == 0: // It changed nothing, or its only call was durable.
		case precedesRestore && (syncsDirectory || operation.Kind == KindStage):
			c.lossReports[operation], mayBeLost[key] = syncsDirectory && mayBeLost[key], true
		case syncsDirectory:
			c.lossReports[operation], mayBeLost[key] = mayBeLost[key], false
		}
	}
}
