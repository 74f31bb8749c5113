package history

import (
	"path"
	"time"
)

// checkOutcome checks what one operation shows by itself.
func (c *checker) checkOutcome(operation *Operation) {
	switch {
	case operation.Outcome == OutcomeCorrupt:
		c.report.addViolation(PromiseAtomic, operation, "did not return one whole version")
	case operation.Outcome == OutcomeAbsent && operation.Kind != KindRead && operation.Kind != KindStat && operation.Kind != KindMove:
		c.report.addViolation(PromiseCutOff, operation, "returned ENOENT for a name that exists: %s", operation.Error)
	case operation.isIndeterminate():
		c.checkFailure(operation)
	case operation.Kind == KindReread && operation.Version != operation.Previous:
		c.report.addViolation(PromiseAtomic, operation, "used a descriptor that had opened %v", operation.Previous)
	case operation.Kind.isRead():
		c.checkOrigin(operation, operation.Version)
	}
	if duration := time.Duration(operation.End - operation.Start); duration >= OperationTimeout && operation.Kind != KindAudit {
		if _, isMountAffected := c.outages.findAffected(operation); !isMountAffected {
			c.report.addViolation(PromiseCutOff, operation, "took %v, expected less than %v", duration, OperationTimeout)
		}
	}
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
	case write.Path != reader.Path || c.isBefore(reader.End, write.Start):
		c.report.addViolation(PromiseAtomic, reader, "found the content of %v", write)
	case !write.mayTakeEffect():
		c.report.addViolation(PromiseAllOrNothing, reader, "found the content of %v", write)
	}
}

// checkFailure checks that a fault explains why operation failed.
func (c *checker) checkFailure(operation *Operation) {
	locations, isMountAffected := c.outages.findAffected(operation)
	switch {
	case operation.Kind == KindFinal || operation.Kind == KindAudit:
		c.report.addViolation(PromiseNoDanglingName, operation, "failed after every fault had ended")
	case isMountAffected || locations[operation.Site] || len(locations) > 1:
	case operation.Kind.isRead():
		c.report.addViolation(PromiseNoDanglingName, operation, "failed although its site and all but one location were available")
	case !c.needsLocation(operation, locations):
		c.report.addViolation(PromiseAvailable, operation, "failed although its site and the owner were available")
	}
}

// needsLocation reports whether one of locations may own what operation changes.
func (c *checker) needsLocation(operation *Operation, locations map[string]bool) bool {
	if len(locations) == 0 || locations[bucketLocation] {
		return false
	}
	owner, isKnown := c.siteByClient[operation.Host]
	// Any site can borrow a directory for a rename between two owners.
	mayBeBorrowed := c.renameDirectories[path.Dir(operation.Path)]
	return !isKnown || locations[owner] || mayBeBorrowed || c.outages.isRetired(owner, operation.End)
}
