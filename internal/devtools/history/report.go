package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// Promise names a guarantee in docs/guarantees.md.
type Promise string

// The promises that Check checks.
const (
	PromiseDurable        Promise = "P1 durable"
	PromiseNoDanglingName Promise = "P2 no dangling name"
	PromiseMonotonic      Promise = "P3 monotonic"
	PromiseTimely         Promise = "P4 timely"
	PromiseCutOff         Promise = "P5 cut off"
	PromiseCausal         Promise = "P6 causal"
	PromiseAtomic         Promise = "P7 atomic"
	PromiseConvergent     Promise = "P8 convergent"
	PromiseAllOrNothing   Promise = "all or nothing"
	PromiseAppend         Promise = "appends"
	PromiseLock           Promise = "locks"
	PromiseQuota          Promise = "quotas"
	PromiseSnapshot       Promise = "snapshots"
	PromiseAvailable      Promise = "available"
)

const (
	maxViolationsPerPromise = 1000
	maxPrintedPerPromise    = 5
)

// Violation is one operation that broke a promise.
type Violation struct {
	Promise     Promise `json:"promise"`
	Time        Time    `json:"time"`
	Description string  `json:"description"`
}

// Report is the result of Check.
type Report struct {
	ClientCount            int                      `json:"client_count"`
	IncompleteHistoryCount int                      `json:"incomplete_history_count"`
	AuditedSites           []string                 `json:"audited_sites"`
	ClockUncertainty       time.Duration            `json:"clock_uncertainty_nanoseconds"`
	FaultCount             int                      `json:"fault_count"`
	FaultCounts            map[string]int           `json:"fault_counts"`
	OperationCounts        map[Kind]map[Outcome]int `json:"operation_counts"`
	// MaxDurations has the longest operation of those that no fault permitted to fail.
	MaxDurations map[Kind]time.Duration `json:"max_duration_nanoseconds"`
	// The longest that one call waited during an outage, without and with a save.
	MaxOutageWait     time.Duration `json:"max_outage_wait_nanoseconds"`
	MaxOutageSaveWait time.Duration `json:"max_outage_save_wait_nanoseconds"`
	// PeerBytes is what mounts read from each other since they last started. Check does not set it.
	PeerBytes int64 `json:"peer_bytes,omitempty"`
	// ArchivedFileCount is the number of files that only the bucket held at the end. Check does not set it.
	ArchivedFileCount int64 `json:"archived_files,omitempty"`
	// BoundReadCounts has the number of reads for which a promise excluded older versions.
	BoundReadCounts map[Promise]int `json:"bound_read_counts"`
	ViolationCounts map[Promise]int `json:"violation_counts"`
	Violations      []Violation     `json:"violations"` // At most maxViolationsPerPromise of each.
}

func newReport(faults []Fault, uncertainty time.Duration) *Report {
	report := &Report{
		ClockUncertainty: uncertainty, FaultCount: len(faults), FaultCounts: map[string]int{}, OperationCounts: map[Kind]map[Outcome]int{},
		MaxDurations: map[Kind]time.Duration{}, BoundReadCounts: map[Promise]int{}, ViolationCounts: map[Promise]int{}, Violations: []Violation{},
	}
	for _, fault := range faults {
		report.FaultCounts[fault.Kind]++
	}
	return report
}

func (r *Report) countOperation(operation *Operation) {
	if r.OperationCounts[operation.Kind] == nil {
		r.OperationCounts[operation.Kind] = map[Outcome]int{}
	}
	r.OperationCounts[operation.Kind][operation.Outcome]++
}

func (r *Report) addViolation(promise Promise, operation *Operation, format string, arguments ...any) {
	r.ViolationCounts[promise]++
	if r.ViolationCounts[promise] <= maxViolationsPerPromise {
		r.Violations = append(r.Violations, Violation{promise, operation.Start, operation.String() + " " + fmt.Sprintf(format, arguments...)})
	}
}

func (r *Report) sortViolations() {
	slices.SortStableFunc(r.Violations, func(a, b Violation) int { return cmp.Compare(a.Time, b.Time) })
}

// CheckResults returns an error if a promise was broken, or if the histories cannot show that.
func (r *Report) CheckResults() error {
	switch {
	case len(r.Violations) > 0:
		return fmt.Errorf("promises were violated: %v", r.ViolationCounts)
	case len(r.AuditedSites) == 0:
		return errors.New("no history has a complete audit, so durability and convergence are unchecked")
	case r.BoundReadCounts[PromiseDurable] == 0:
		return errors.New("no write succeeded, so the histories show nothing")
	}
	return nil
}

// WriteText writes the report with tab-separated columns.
func (r *Report) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d clients (%d incomplete histories), clock uncertainty %v, audited sites %q\n\nFAULT\tCOUNT\n",
		r.ClientCount, r.IncompleteHistoryCount, r.ClockUncertainty, r.AuditedSites)
	for _, kind := range slices.Sorted(maps.Keys(r.FaultCounts)) {
		fmt.Fprintf(writer, "%s\t%d\n", kind, r.FaultCounts[kind])
	}
	fmt.Fprintf(writer, "total\t%d\n\nOPERATION\tOK\tABSENT\tREFUSED\tINDETERMINATE\tLONGEST\n", r.FaultCount)
	for _, kind := range slices.Sorted(maps.Keys(r.OperationCounts)) {
		counts := r.OperationCounts[kind]
		fmt.Fprintf(writer, "%s\t%d\t%d\t%d\t%d\t%v\n", kind, counts[OutcomeOK], counts[OutcomeAbsent], counts[OutcomeRefused],
			counts[OutcomeFailed]+counts[OutcomePending], r.MaxDurations[kind].Round(time.Millisecond))
	}
	fmt.Fprintf(writer, "\nReads checked against a lower bound: %v\n", r.BoundReadCounts)
	fmt.Fprintf(writer, "Longest wait during an outage: %v; in a write or close, or for the own site, %v\n", r.MaxOutageWait.Round(time.Millisecond), r.MaxOutageSaveWait.Round(time.Millisecond))
	if r.PeerBytes > 0 {
		fmt.Fprintf(writer, "Bytes read from other mounts: at least %d\n", r.PeerBytes)
	}
	if r.ArchivedFileCount > 0 {
		fmt.Fprintf(writer, "Files that only the bucket held at the end: %d\n", r.ArchivedFileCount)
	}
	printedCounts := map[Promise]int{}
	for _, violation := range r.Violations {
		promise := violation.Promise
		printedCounts[promise]++
		if printedCounts[promise] <= maxPrintedPerPromise {
			fmt.Fprintf(writer, "Violation of %s (%d of %d): %q\n", promise, printedCounts[promise], r.ViolationCounts[promise], violation.Description)
		}
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(writer, "No violation.")
	}
}
