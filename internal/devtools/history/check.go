package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// VisibilityTimeout is the bound of P4.
	VisibilityTimeout = 5 * time.Second
	// CallTimeout is the bound of P5 for a call that needs an unreachable site.
	CallTimeout = 10 * time.Second
	// SaveTimeout is that bound for a call that saves: the default save_timeout.
	SaveTimeout = 30 * time.Second
	// minSaveWait is how long an outage must have lasted for a close to fail. The manual says 2 s before SaveTimeout.
	minSaveWait = SaveTimeout - 3*time.Second
	// ElectionTimeout is how much one failed meta leader of a caller's own site extends those bounds.
	ElectionTimeout = 4 * time.Second
	// OperationTimeout bounds any Operation. The longest have an open, a lock, a write and a close.
	OperationTimeout = 2*CallTimeout + 2*SaveTimeout
)

type checker struct {
	uncertainty time.Duration
	faults      []Fault
	outages     outageList
	report      *Report

	operations      []*Operation // Sorted by Start, as is every slice derived from it.
	siteByClient    map[int]string
	completeClients map[int]bool
	writeByVersion  map[Version]*Operation // For a version that was staged and then renamed, the rename.
	// survivingVersions were acknowledged, or seen at a site that kept its state.
	// Any other version may have taken effect, but nothing depends on it.
	survivingVersions map[Version]bool
	audits            []audit
	manifestReads     map[string][]*Operation // By each path that the manifest names.
	hasEveryHistory   bool
	lossReports       map[*Operation]bool // The operations whose directory fsync may report a change that a restore lost.
	renamesBySource   map[string][]*Operation
	hostByDirectory   map[string]int
	// unprotectedStages, by path, were acknowledged in offline mode by a site that then lost its state.
	unprotectedStages map[string]bool
}

// Check checks histories against every promise. uncertainty bounds the difference
// between any two clocks, those that timed faults included.
func Check(histories []History, faults []Fault, uncertainty time.Duration) *Report {
	c := &checker{uncertainty: uncertainty, faults: faults, outages: newOutageList(faults, uncertainty), report: newReport(faults, uncertainty)}
	c.mergeHistories(histories)
	snapshotOperations, sealOperations := c.separateSnapshotOperations(), c.separateSealOperations()
	c.markOfflineLosses()
	c.indexVersions()
	c.collectAudits()
	c.indexManifestReads()
	c.indexOwners()
	c.indexLossReports()
	for _, operation := range c.operations {
		c.report.countOperation(operation)
		c.checkOutcome(operation)
	}
	byPath := groupOperations(c.operations, func(operation *Operation) string { return operation.Path })
	for _, path := range slices.Sorted(maps.Keys(byPath)) {
		c.checkPath(path, byPath[path])
	}
	for source, renames := range c.renamesBySource {
		c.checkRenames(source, selectKind(byPath[source], KindStage), renames)
	}
	c.checkQuotas()
	c.checkSnapshots(snapshotOperations)
	c.checkSeals(sealOperations)
	c.report.sortViolations()
	return c.report
}

func (c *checker) mergeHistories(histories []History) {
	c.siteByClient, c.completeClients = map[int]string{}, map[int]bool{}
	for _, history := range histories {
		c.operations = append(c.operations, history.Operations...)
		// An audit has its own file, which says nothing about the client's writes.
		if len(selectKind(history.Operations, KindFinal, KindAudit)) < len(history.Operations) {
			c.siteByClient[history.Client], c.completeClients[history.Client] = history.Site, history.IsComplete
		}
		if !history.IsComplete {
			c.report.IncompleteHistoryCount++
		}
	}
	c.report.ClientCount = len(c.siteByClient)
	c.hasEveryHistory = c.report.IncompleteHistoryCount == 0 &&
		!slices.ContainsFunc(c.operations, func(operation *Operation) bool { return !c.completeClients[operation.Host] })
	slices.SortStableFunc(c.operations, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
}

func (c *checker) indexVersions() {
	c.writeByVersion, c.survivingVersions = map[Version]*Operation{}, map[Version]bool{}
	for _, operation := range c.operations {
		if !operation.Kind.isRead() && operation.Kind != KindRetry && !operation.Version.IsZero() {
			c.writeByVersion[operation.Version] = operation
		}
	}
	for _, operation := range c.operations {
		isAcknowledged := operation.isOK() && !operation.Kind.isRead()
		if !isAcknowledged && c.outages.losesStateAfter(operation) {
			continue
		}
		versions := append(slices.Clip(operation.Entries), operation.Previous)
		if operation.isOK() {
			versions = append(versions, operation.Version)
		}
		for _, version := range versions {
			write := c.writeByVersion[version]
			if write == nil || write.Path == operation.Path && (isAcknowledged || !c.mayBeUncommitted(operation, version)) {
				c.markSurviving(version)
			}
		}
	}
}

// markSurviving also marks the chain of locked updates that led to version.
func (c *checker) markSurviving(version Version) {
	for !c.survivingVersions[version] {
		c.survivingVersions[version] = true
		if write := c.writeByVersion[version]; write != nil && write.Kind == KindUpdate {
			version = write.Previous
		}
	}
}

// mayBeUncommitted reports whether reader may have seen version only because a mount sees its own uncommitted writes.
func (c *checker) mayBeUncommitted(reader *Operation, version Version) bool {
	write := c.writeByVersion[version]
	return write != nil && !write.isOK() && write.Client == reader.Client && write.Source == "" && reader.Kind != KindFinal
}

func (c *checker) checkPath(path string, operations []*Operation) {
	finals := c.listFinalReads(path)
	c.checkConvergence(finals)
	if len(selectKind(operations, KindStage, KindClaim, KindMove)) > 0 {
		c.checkClaims(selectKind(operations, KindClaim), selectKind(operations, KindRetry), finals)
		return
	}
	operations = append(slices.DeleteFunc(slices.Clone(operations), func(operation *Operation) bool { return operation.Kind == KindFinal }), finals...)
	c.checkRegister(path, operations)
	c.checkLog(operations, finals)
	c.checkUpdates(selectKind(operations, KindUpdate), finals)
}

// isBefore reports whether earlier is before later on any two clocks.
func (c *checker) isBefore(earlier, later Time) bool { return earlier.add(c.uncertainty) < later }

// groupOperations omits the operations whose key is empty.
func groupOperations(operations []*Operation, getKey func(*Operation) string) map[string][]*Operation {
	groups := map[string][]*Operation{}
	for _, operation := range operations {
		if key := getKey(operation); key != "" {
			groups[key] = append(groups[key], operation)
		}
	}
	return groups
}

func selectOperations(operations []*Operation, keep func(*Operation) bool) []*Operation {
	var selected []*Operation
	for _, operation := range operations {
		if keep(operation) {
			selected = append(selected, operation)
		}
	}
	return selected
}

func selectKind(operations []*Operation, kinds ...Kind) []*Operation {
	return selectOperations(operations, func(operation *Operation) bool { return slices.Contains(kinds, operation.Kind) })
}
