package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"
)

// PhaseWork is what one machine did in one phase of MixFarm.
type PhaseWork struct {
	End            time.Duration `json:"end_nanoseconds"` // Of its last operation, from the start of the load.
	OperationCount int           `json:"operation_count"`
	ErrorCount     int           `json:"error_count"`
	ByteCount      int64         `json:"bytes"` // Of the operations without an error.
}

func (w *PhaseWork) addOperation(end time.Duration, byteCount int64, err error) {
	w.End = max(w.End, end)
	w.OperationCount++
	if err != nil {
		w.ErrorCount++
	} else {
		w.ByteCount += byteCount
	}
}

// saveStepNames name the elements of SaveSteps. The first is the time from the scheduled start until the open.
var saveStepNames = [...]string{"start", "open", "write", "close", "rename"}

// SaveSteps has the total time that saves spent in each step.
type SaveSteps [len(saveStepNames)]time.Duration

func (s *SaveSteps) addSave(latency time.Duration, times saveTimes) {
	s.addSteps(SaveSteps{latency - times.open - times.write - times.close - times.rename, times.open, times.write, times.close, times.rename})
}

func (s *SaveSteps) addSteps(other SaveSteps) {
	for index, duration := range other {
		s[index] += duration
	}
}

// GetLongestStep returns the name of the step that took the most time.
func (s *SaveSteps) GetLongestStep() string {
	return saveStepNames[slices.Index(s[:], slices.Max(s[:]))]
}

// FarmMachine is what one worker did.
type FarmMachine struct {
	Site       string    `json:"site"` // Empty if one process ran all sites.
	Index      int       `json:"index"`
	Saving     PhaseWork `json:"saving"`
	Delivering PhaseWork `json:"delivering"`
	Verifying  PhaseWork `json:"verifying"`
	SaveSteps  SaveSteps `json:"save_step_nanoseconds"`
}

// shotOutcome is one delivered render, as seen by some of the workers. Its times count from the start of the load.
type shotOutcome struct {
	Generation   uint64        `json:"generation,omitempty"`
	LastStart    time.Duration `json:"last_start,omitempty"` // The scheduled start of its last frame.
	LastSave     time.Duration `json:"last_save,omitempty"`
	Verified     slowestResult `json:"verified,omitzero"`
	ReadDuration time.Duration `json:"read,omitempty"` // The longest, from a reader's manifest to its last byte.
}

// farmResult is what one worker of MixFarm adds to its DeliverResult.
type farmResult struct {
	StartTime  time.Time              `json:"start_time"`
	Machine    FarmMachine            `json:"machine"`
	AuditStart time.Duration          `json:"audit_start_nanoseconds"`
	Shots      map[string]shotOutcome `json:"shots"`
}

func (r *farmResult) addShotOutcome(name string, other shotOutcome) {
	shot := r.Shots[name]
	shot.Generation, shot.LastStart = max(shot.Generation, other.Generation), max(shot.LastStart, other.LastStart)
	shot.LastSave, shot.ReadDuration = max(shot.LastSave, other.LastSave), max(shot.ReadDuration, other.ReadDuration)
	shot.Verified.addResult(other.Verified)
	r.Shots[name] = shot
}

// FarmReport is what MixFarm adds to a DeliverReport. Its shot deliveries count from the last frame's scheduled start.
type FarmReport struct {
	StartTime     time.Time                 `json:"start_time"` // Of the load.
	Machines      []FarmMachine             `json:"machines"`
	AuditStart    time.Duration             `json:"audit_start_nanoseconds"` // The earliest, from the start of the load.
	ShotAfterSave LatencySummary            `json:"shot_after_last_save"`    // Until the slowest reader has verified it.
	ShotRead      LatencySummary            `json:"shot_read"`               // Of that, the reading.
	SavesBySite   map[string]LatencySummary `json:"frame_save_by_site"`

	siteNames []string
}

func (r *DeliverReport) mergeFarmResults(results []*DeliverResult) {
	r.Farm = &FarmReport{StartTime: results[0].Farm.StartTime, AuditStart: results[0].Farm.AuditStart, SavesBySite: map[string]LatencySummary{}}
	total := farmResult{Shots: map[string]shotOutcome{}}
	for _, result := range results {
		r.Farm.Machines, r.Farm.AuditStart = append(r.Farm.Machines, result.Farm.Machine), min(r.Farm.AuditStart, result.Farm.AuditStart)
		for name, shot := range result.Farm.Shots {
			total.addShotOutcome(name, shot)
		}
	}
	for _, site := range r.Target.Sites {
		var saves latencyHistogram
		for _, result := range results {
			if result.Farm.Machine.Site == site.Name {
				saves.addHistogram(result.FrameSave)
			}
		}
		r.Farm.siteNames, r.Farm.SavesBySite[site.Name] = append(r.Farm.siteNames, site.Name), saves.buildSummary()
	}
	var newShots, rerenders, afterSave, reads latencyHistogram
	for _, shot := range total.Shots {
		deliveries, err := &newShots, shot.Verified.getError()
		if shot.Generation >= rerenderGeneration {
			deliveries = &rerenders
		}
		deliveries.addSample(shot.Verified.Latency-shot.LastStart, r.Offered.Timeout, err)
		afterSave.addSample(shot.Verified.Latency-shot.LastSave, r.Offered.Timeout, err)
		reads.addSample(shot.ReadDuration, r.Offered.Timeout, err)
	}
	r.ShotDelivery, r.RerenderDelivery = newShots.buildSummary(), rerenders.buildSummary()
	r.Farm.ShotAfterSave, r.Farm.ShotRead = afterSave.buildSummary(), reads.buildSummary()
}

// listRows returns nil if r is nil.
func (r *FarmReport) listRows() []latencyRow {
	if r == nil {
		return nil
	}
	rows := []latencyRow{{"shot, after its last save", r.ShotAfterSave}, {"shot, reading alone", r.ShotRead}}
	for _, site := range r.siteNames {
		rows = append(rows, latencyRow{"frame save at " + site, r.SavesBySite[site]})
	}
	return rows
}

// MachineWork is one machine's part in a FarmPhase.
type MachineWork struct {
	FarmMachine
	PhaseWork
}

// FarmPhase is one of the overlapping phases of MixFarm. Its times count from the start of the load.
type FarmPhase struct {
	Name     string
	Start    time.Duration
	Machines []MachineWork // Those that had work, in the order in which they finished.
}

// ListPhases returns the phases of saving, delivering and verifying, in that order.
func (r *FarmReport) ListPhases() []FarmPhase {
	phases := []FarmPhase{{Name: "saving"}, {Name: "delivering"}, {Name: "verifying", Start: r.AuditStart}}
	for _, machine := range r.Machines {
		for index, work := range []PhaseWork{machine.Saving, machine.Delivering, machine.Verifying} {
			if work.OperationCount > 0 {
				phases[index].Machines = append(phases[index].Machines, MachineWork{machine, work})
			}
		}
	}
	for _, phase := range phases {
		slices.SortFunc(phase.Machines, func(a, b MachineWork) int { return cmp.Compare(a.End, b.End) })
	}
	return phases
}

// GetEnd returns when share of the machines had finished, or Start if none had work.
func (p FarmPhase) GetEnd(share float64) time.Duration {
	if len(p.Machines) == 0 {
		return p.Start
	}
	return p.Machines[int(math.Ceil(share*float64(len(p.Machines))))-1].End
}

// CountBytes returns the total of all machines.
func (p FarmPhase) CountBytes() (byteCount int64) {
	for _, machine := range p.Machines {
		byteCount += machine.ByteCount
	}
	return byteCount
}

func (r *FarmReport) writeText(writer io.Writer) {
	fmt.Fprintln(writer, "\nPHASE\tMACHINES\tGB\tSTART (s)\tHALF FINISHED (s)\t90% (s)\tLAST (s)")
	for _, phase := range r.ListPhases() {
		fmt.Fprintf(writer, "%s\t%d\t%.2f\t%.1f\t%.1f\t%.1f\t%.1f\n", phase.Name, len(phase.Machines), float64(phase.CountBytes())/1e9,
			phase.Start.Seconds(), phase.GetEnd(0.5).Seconds(), phase.GetEnd(0.9).Seconds(), phase.GetEnd(1).Seconds())
	}
	var steps SaveSteps
	saveCount := 0
	for _, machine := range r.Machines {
		steps.addSteps(machine.SaveSteps)
		saveCount += machine.Saving.OperationCount
	}
	fmt.Fprint(writer, "\nThe mean save, in ms:")
	for index, name := range saveStepNames {
		fmt.Fprintf(writer, " %s %.0f", name, steps[index].Seconds()*1000/float64(max(saveCount, 1)))
	}
	fmt.Fprintln(writer)
}
