package history

import (
	"maps"
	"path"
	"slices"
)

// checkQuotas checks the directories that have a limit of bytes. One site owns each, so none may exceed it.
// That a refused save has no effect, and loses no earlier one, is part of the checks of its path.
func (c *checker) checkQuotas() {
	savesByDirectory := groupOperations(c.operations, func(operation *Operation) string {
		if operation.ByteLimit == 0 {
			return ""
		}
		return path.Dir(operation.Path)
	})
	for _, directory := range slices.Sorted(maps.Keys(savesByDirectory)) {
		c.checkQuotaRefusals(savesByDirectory[directory])
		c.checkFinalUsage(savesByDirectory[directory])
	}
}

// checkQuotaRefusals requires that a refused save would not have fitted beside all that began before its end.
func (c *checker) checkQuotaRefusals(saves []*Operation) {
	for _, refused := range saves {
		if refused.Outcome != OutcomeRefused || !c.hasEveryHistory {
			continue
		}
		maxUsage := refused.Size
		for _, save := range saves {
			if save.mayTakeEffect() && !c.isBefore(refused.End, save.Start) {
				maxUsage += save.Size
			}
		}
		if maxUsage <= refused.ByteLimit {
			c.report.addViolation(PromiseQuota, refused, "was refused, although the directory needed at most %d of %d bytes", maxUsage, refused.ByteLimit)
		}
	}
}

func (c *checker) checkFinalUsage(saves []*Operation) {
	usage := 0
	for savedPath := range groupOperations(saves, func(save *Operation) string { return save.Path }) {
		if finals := c.listFinalReads(savedPath); len(finals) > 0 && c.writeByVersion[finals[0].Version] != nil {
			usage += c.writeByVersion[finals[0].Version].Size
		}
	}
	if last := saves[len(saves)-1]; usage > last.ByteLimit {
		c.report.addViolation(PromiseQuota, last, "is the last save in a directory that has %d bytes, above its limit of %d", usage, last.ByteLimit)
	}
}
