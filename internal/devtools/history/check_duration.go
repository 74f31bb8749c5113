package history

import (
	"slices"
	"time"
)

// checkDuration checks the time bounds of P5.
func (c *checker) checkDuration(operation *Operation) {
	duration, outages := time.Duration(operation.End-operation.Start), c.outages.selectDuring(operation)
	mustSucceed := c.findPromiseOfSuccess(operation) != ""
	if mustSucceed {
		c.report.MaxDurations[operation.Kind] = max(c.report.MaxDurations[operation.Kind], duration)
	}
	if running := duration - c.sumClientFaultTime(operation, operation.Start, operation.End); running >= OperationTimeout {
		c.report.addViolation(PromiseCutOff, operation, "took %v, expected less than %v", running, OperationTimeout)
		return
	}
	end := operation.End
	for _, call := range slices.Backward(append([]Call{{Start: operation.Start}}, operation.LaterCalls...)) {
		if !call.IsSleep && !call.Saves { // A save may take longer, while its uploads advance.
			c.checkBound(operation, call, c.getWaitTime(operation, call.Start, end), SaveTimeout)
		}
		if !call.IsSleep && !mustSucceed {
			c.checkOutageWaits(operation, call, end, outages)
		}
		end = call.Start
	}
}

// checkOutageWaits bounds the time for which one call waited during each outage.
func (c *checker) checkOutageWaits(operation *Operation, call Call, end Time, outages outageList) {
	for _, outage := range outages {
		if len(outage.Locations) == 0 {
			continue
		}
		bound, longest := CallTimeout, &c.report.MaxOutageWait
		if call.Saves || (outageList{outage}).stopsSite(operation.Site) {
			bound, longest = SaveTimeout, &c.report.MaxOutageSaveWait
		}
		wait := c.getWaitTime(operation, max(call.Start, convertTime(outage.Start)), min(end, convertTime(outage.End)))
		*longest = max(*longest, wait)
		c.checkBound(operation, call, wait, bound)
	}
}

func (c *checker) checkBound(operation *Operation, call Call, wait, bound time.Duration) {
	if wait >= bound {
		c.report.addViolation(PromiseCutOff, operation, "waited %v in its call at %v, expected less than %v", wait, call.Start, bound)
	}
}

// getWaitTime returns the time between start and end that counts against a bound of operation.
func (c *checker) getWaitTime(operation *Operation, start, end Time) time.Duration {
	wait := time.Duration(end-start) - c.sumClientFaultTime(operation, start, end)
	for _, fault := range c.faults {
		if fault.ElectingSite == operation.Site {
			wait -= min(fault.getOverlap(start, end), ElectionTimeout)
		}
	}
	return wait
}

// sumClientFaultTime returns how long between start and end the mount of operation may have been unable to answer.
func (c *checker) sumClientFaultTime(operation *Operation, start, end Time) (sum time.Duration) {
	for _, outage := range c.outages {
		if slices.Contains(outage.Clients, operation.Client) {
			sum += outage.getOverlap(start, end)
		}
	}
	return sum
}

func (f Fault) getOverlap(start, end Time) time.Duration {
	return time.Duration(max(min(end, convertTime(f.End))-max(start, convertTime(f.Start)), 0))
}
