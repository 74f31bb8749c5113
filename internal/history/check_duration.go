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
	switch {
	case outages.affectsClient(operation.Client):
	case duration >= OperationTimeout:
		c.report.addViolation(PromiseCutOff, operation, "took %v, expected less than %v", duration, OperationTimeout)
	case !mustSucceed && operation.Outcome != OutcomePending && !outages.stopsSite(operation.Site):
		end := operation.End
		for _, call := range slices.Backward(append([]Call{{Start: operation.Start}}, operation.LaterCalls...)) {
			if !call.IsSleep {
				c.checkCall(operation, call, end, outages)
			}
			end = call.Start
		}
	}
}

// checkCall bounds the time for which one call waited during any one outage.
func (c *checker) checkCall(operation *Operation, call Call, end Time, outages outageList) {
	var wait time.Duration
	for _, outage := range outages {
		waitStart, waitEnd := max(call.Start, convertTime(outage.Start)), min(end, convertTime(outage.getWaitEnd(operation)))
		if len(outage.Locations) > 0 {
			wait = max(wait, time.Duration(waitEnd-waitStart)-c.sumElectionTime(operation.Site, waitStart, waitEnd))
		}
	}
	bound, longest := CallTimeout, &c.report.MaxOutageWait
	if call.Saves {
		bound, longest = SaveTimeout, &c.report.MaxOutageSaveWait
	}
	if *longest = max(*longest, wait); wait >= bound {
		c.report.addViolation(PromiseCutOff, operation, "waited %v for an outage in its call at %v, expected less than %v", wait, call.Start, bound)
	}
}

// getWaitEnd returns the time until which a wait of operation counts against P5. A timely
// catch-up does not count if it lets the operation succeed, because every site is reachable by then.
func (f Fault) getWaitEnd(operation *Operation) time.Time {
	if f.ReconnectTime.IsZero() || f.End.Sub(f.ReconnectTime) > CatchUpTimeout || operation.isIndeterminate() {
		return f.End
	}
	return f.ReconnectTime
}

// sumElectionTime returns how long between start and end site may have been without a leader.
func (c *checker) sumElectionTime(site string, start, end Time) (sum time.Duration) {
	for _, fault := range c.faults {
		if fault.ElectingSite == site {
			sum += time.Duration(max(min(end, convertTime(fault.End))-max(start, convertTime(fault.Start)), 0))
		}
	}
	return sum
}
