package history

import "slices"

// Kinds that refer to Operation.Snapshot, a snapshot of the run's whole directory.
const (
	KindSnapshot       Kind = "snapshot"        // Creates it.
	KindSnapshotRead   Kind = "snapshot-read"   // Opens Path in it, after a listing has shown it, and finds Version.
	KindSnapshotDelete Kind = "snapshot-delete" // Deletes it.
)

// separateSnapshotOperations removes the operations on snapshots, which say nothing about the present tree, and returns them.
func (c *checker) separateSnapshotOperations() []*Operation {
	separated := selectKind(c.operations, KindSnapshot, KindSnapshotRead, KindSnapshotDelete)
	c.operations = slices.DeleteFunc(c.operations, func(operation *Operation) bool { return operation.Snapshot != "" })
	return separated
}

func (c *checker) checkSnapshots(operations []*Operation) {
	writesByPath := groupOperations(selectKind(c.operations, KindSave, KindPublish), func(write *Operation) string { return write.Path })
	for _, group := range groupOperations(operations, func(operation *Operation) string { return operation.Snapshot }) {
		creations, deletions := selectKind(group, KindSnapshot), selectKind(group, KindSnapshotDelete)
		var reads []*Operation
		for _, operation := range group {
			c.report.countOperation(operation)
			mayBeDeleted := operation.Kind == KindSnapshotRead && len(deletions) > 0 && !c.isBefore(operation.End, deletions[0].Start)
			isDisturbed := mayBeDeleted || len(c.outages.selectDuring(operation)) > 0
			switch {
			case operation.Outcome == OutcomeCorrupt:
				c.report.addViolation(PromiseSnapshot, operation, "did not return one whole version")
			case operation.isIndeterminate() && !isDisturbed:
				c.report.addViolation(PromiseSnapshot, operation, "failed, which no fault at that time permits")
			case operation.Outcome == OutcomeAbsent && (mayBeDeleted || c.mayHaveLostSnapshot(creations, operation)):
			case operation.Kind == KindSnapshotRead && (operation.isOK() || operation.Outcome == OutcomeAbsent):
				reads = append(reads, operation) // With ENOENT it says that the snapshot has no such file, during a fault too.
			case operation.Outcome == OutcomeAbsent:
				c.report.addViolation(PromiseSnapshot, operation, "returned ENOENT for a name that exists: %s", operation.Error)
			}
		}
		// A snapshot that was never acknowledged may be lost with a site, with what it showed.
		if len(creations) > 0 && (creations[0].isOK() || !c.outages.losesStateAfter(creations[0])) {
			c.checkSnapshotReads(creations[0], reads, writesByPath)
		}
	}
}

// mayHaveLostSnapshot reports whether a site lost its state before the end of operation, while the snapshot was not yet durable.
func (c *checker) mayHaveLostSnapshot(creations []*Operation, operation *Operation) bool {
	return slices.ContainsFunc(c.outages, func(outage outage) bool {
		isConcurrent := len(creations) == 0 || creations[0].Start <= outage.end && (!creations[0].isOK() || outage.start <= creations[0].End)
		return outage.LosesState && outage.start <= operation.End && isConcurrent
	})
}

func (c *checker) checkSnapshotReads(creation *Operation, reads []*Operation, writesByPath map[string][]*Operation) {
	readsByPath := groupOperations(reads, func(read *Operation) string { return read.Path })
	for _, read := range reads {
		c.checkOrigin(read, read.Version)
		if first := readsByPath[read.Path][0]; read.Version != first.Version {
			c.report.addViolation(PromiseSnapshot, read, "differs from %v", first)
		}
		if creation.isOK() && c.isBefore(creation.End, read.Version.Time) {
			c.report.addViolation(PromiseSnapshot, read, "was written after %v", creation)
		}
		earlier := selectOperations(writesByPath[read.Path], func(write *Operation) bool {
			return write.isOK() && !write.isUnprotected && c.isBefore(write.End, creation.Start)
		})
		if len(earlier) > 0 {
			c.checkSnapshotBound(read, earlier[len(earlier)-1].Version, earlier[len(earlier)-1])
		}
		for path, version := range read.References {
			if named := readsByPath[path]; len(named) > 0 && c.survivingVersions[version] {
				c.checkSnapshotBound(named[0], version, read)
			}
		}
	}
}

// checkSnapshotBound requires read to have found bound, or a version that may have replaced it.
func (c *checker) checkSnapshotBound(read *Operation, bound Version, cause *Operation) {
	c.report.BoundReadCounts[PromiseSnapshot]++
	write := c.writeByVersion[read.Version]
	if read.Version.IsZero() || write != nil && (write.isOK() || write.Kind == KindSave) && c.isBefore(write.End, bound.Time) {
		c.report.addViolation(PromiseSnapshot, read, "is older than %v, known from %v", bound, cause)
	}
}
