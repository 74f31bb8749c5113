package history

import "slices"

// audit is the final state of the whole tree at one client.
type audit struct {
	operation  *Operation
	readByPath map[string]*Operation
}

func (c *checker) collectAudits() {
	readsByClient := map[int]map[string]*Operation{}
	for _, operation := range selectOperations(selectKind(c.operations, KindAudit), (*Operation).isOK) {
		readsByClient[operation.Client] = map[string]*Operation{}
		c.audits = append(c.audits, audit{operation, readsByClient[operation.Client]})
		c.report.AuditedSites = append(c.report.AuditedSites, operation.Site)
	}
	for _, read := range selectKind(c.operations, KindFinal) {
		if reads := readsByClient[read.Client]; reads != nil {
			reads[read.Path] = read
		}
	}
	slices.Sort(c.report.AuditedSites)
	c.report.AuditedSites = slices.Compact(c.report.AuditedSites)
}

// listFinalReads returns what each audit found at path: a version, or OutcomeAbsent.
func (c *checker) listFinalReads(path string) []*Operation {
	var finals []*Operation
	for _, audit := range c.audits {
		if read := audit.readByPath[path]; read == nil {
			absent := *audit.operation
			absent.Kind, absent.Path, absent.Outcome = KindFinal, path, OutcomeAbsent
			finals = append(finals, &absent)
		} else if read.isOK() {
			finals = append(finals, read)
		}
	}
	return finals
}

func (c *checker) checkConvergence(finals []*Operation) {
	for _, read := range finals {
		if first := finals[0]; read.Outcome != first.Outcome || read.Version != first.Version || !slices.Equal(read.Entries, first.Entries) {
			c.report.addViolation(PromiseConvergent, read, "differs from %v", first)
			return
		}
	}
}
