package history

import "slices"

// PromiseSeal is that a sealed tree does not change.
const PromiseSeal Promise = "seals"

// Kinds that refer to the seal of the directory Path, which only its Host changes.
const (
	KindSeal      Kind = "seal"
	KindUnseal    Kind = "unseal"
	KindSealProbe Kind = "seal-probe" // Changes the times of the directory. A seal refuses that.
)

// separateSealOperations removes the operations on seals, and returns them. The saves and reads of a file under a seal are checked like any others.
func (c *checker) separateSealOperations() []*Operation {
	separated := selectKind(c.operations, KindSeal, KindUnseal, KindSealProbe)
	c.operations = slices.DeleteFunc(c.operations, func(operation *Operation) bool {
		return operation.Kind == KindSeal || operation.Kind == KindUnseal || operation.Kind == KindSealProbe
	})
	return separated
}

func (c *checker) checkSeals(operations []*Operation) {
	for _, group := range groupOperations(operations, func(operation *Operation) string { return operation.Path }) {
		commands := selectKind(group, KindSeal, KindUnseal)
		for _, operation := range group {
			c.report.countOperation(operation)
			if operation.isIndeterminate() && len(c.outages.selectDuring(operation)) == 0 {
				c.report.addViolation(PromiseSeal, operation, "failed, which no fault at that time permits")
			} else if operation.Kind == KindSealProbe && !operation.isIndeterminate() {
				c.checkSealProbe(operation, commands)
			}
		}
	}
}

// checkSealProbe requires that a probe fails if the last command that may precede its end is a seal that had succeeded before its start.
func (c *checker) checkSealProbe(probe *Operation, commands []*Operation) {
	earlier := selectOperations(commands, func(command *Operation) bool { return !c.isBefore(probe.End, command.Start) })
	if len(earlier) == 0 {
		return
	}
	if last := earlier[len(earlier)-1]; last.Kind == KindSeal && last.isOK() && c.isBefore(last.End, probe.Start) {
		c.report.BoundReadCounts[PromiseSeal]++
		if probe.isOK() {
			c.report.addViolation(PromiseSeal, probe, "changed the tree after %v", last)
		}
	}
}
