package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
)

// BytePathReport is the result of RunBytePath.
type BytePathReport struct {
	Options       BytePathOptions `json:"options"`
	FaultyVolumes []string        `json:"faulty_volumes,omitempty"`

	// MegabytesPerSecond divides the load's bytes by the time until its last close.
	MegabytesPerSecond float64 `json:"megabytes_per_second"`
	// SteadyMegabytesPerSecond leaves out the first and the last tenth of those bytes. It overstates the
	// rate if a large share of them were in progress at once.
	SteadyMegabytesPerSecond float64 `json:"steady_megabytes_per_second"`
	ErrorCount               int     `json:"error_count"`     // Of all saves.
	UnstartedCount           int     `json:"unstarted_count"` // Of frames that waited for a writer until the load ended.
	// The following are per saved byte. They include the light writers, and the quiet duration after the last close.
	VolumeCPUSecondsPerGB float64 `json:"volume_cpu_seconds_per_gb"`
	MountCPUSecondsPerGB  float64 `json:"mount_cpu_seconds_per_gb"`
	IdleCPUSecondsPerGB   float64 `json:"idle_cpu_seconds_per_gb"` // The part of those two that an idle cluster would have used.
	VolumeBytesPerByte    float64 `json:"volume_bytes_per_byte"`
	LinkBytesPerByte      float64 `json:"link_bytes_per_byte"`

	WarmUp     LatencySummary `json:"warm_up"`
	Save       LatencySummary `json:"save"` // From the scheduled start.
	Close      LatencySummary `json:"close"`
	LightAlone LatencySummary `json:"light_save_alone"`      // Before the load and the fault.
	LightOwn   LatencySummary `json:"light_save_own_mount"`  // On a mount that saves nothing else.
	LightBusy  LatencySummary `json:"light_save_busy_mount"` // On a mount that carries the load.
	Read       LatencySummary `json:"read"`
	WrongReads WrongReads     `json:"wrong_reads"`

	Idle     PhaseCost `json:"idle_cost"`
	SaveCost PhaseCost `json:"save_cost"`
	ReadCost PhaseCost `json:"read_cost"`
}

func (r *bytePathRun) fillSaveReport(report *BytePathReport, startTime time.Time) {
	for _, series := range r.listSeries() {
		report.ErrorCount += series.errorCount
	}
	report.WarmUp, report.Save, report.Close = r.warmUp.save.buildSummary(), r.frames.save.buildSummary(), r.frames.close.buildSummary()
	report.LightAlone, report.LightOwn, report.LightBusy = r.lightAlone.save.buildSummary(), r.lightOwn.save.buildSummary(), r.lightBusy.save.buildSummary()
	report.MegabytesPerSecond, report.SteadyMegabytesPerSecond = computeSaveRates(r.frames.saved, startTime)
	cost := &report.SaveCost
	cost.ByteCount = sumFrameSizes(slices.Concat(r.frames.saved, r.lightOwn.saved, r.lightBusy.saved))
	report.VolumeCPUSecondsPerGB, report.MountCPUSecondsPerGB = cost.getCPUSecondsPerGB(config.RoleVolume), cost.getCPUSecondsPerGB(config.RoleMount)
	idleCores := (report.Idle.Usage[config.RoleVolume].CPUSeconds + report.Idle.Usage[config.RoleMount].CPUSeconds) / report.Idle.Seconds
	report.IdleCPUSecondsPerGB = cost.divideByBytes(idleCores * cost.Seconds * 1e9)
	report.VolumeBytesPerByte, report.LinkBytesPerByte = cost.divideByBytes(float64(cost.VolumeReceivedBytes)), cost.divideByBytes(float64(cost.LinkBytes))
}

// computeSaveRates returns the MB/s until the last close, and between the closes that complete 10% and 90% of the bytes.
func computeSaveRates(frames []savedFrame, startTime time.Time) (overall, steady float64) {
	frames = slices.SortedFunc(slices.Values(frames), func(a, b savedFrame) int { return a.savedTime.Compare(b.savedTime) })
	totalBytes := sumFrameSizes(frames)
	findProgress := func(percent int64) (byteCount int64, savedTime time.Time) {
		savedTime = startTime
		for index := 0; byteCount*100 < totalBytes*percent; index++ {
			byteCount, savedTime = byteCount+frames[index].header.Size, frames[index].savedTime
		}
		return byteCount, savedTime
	}
	computeRate := func(firstPercent, lastPercent int64) float64 {
		firstBytes, firstTime := findProgress(firstPercent)
		lastBytes, lastTime := findProgress(lastPercent)
		return float64(lastBytes-firstBytes) / 1e6 / max(lastTime.Sub(firstTime), time.Microsecond).Seconds()
	}
	return computeRate(0, 100), computeRate(10, 90)
}

func (r *BytePathReport) listRows() []latencyRow {
	return []latencyRow{
		{"warm-up save", r.WarmUp}, {"save", r.Save}, {"close", r.Close},
		{"light save, alone", r.LightAlone}, {"light save, own mount", r.LightOwn}, {"light save, busy mount", r.LightBusy}, {"read at the second site", r.Read},
	}
}

// CheckResults implements Report.
func (r *BytePathReport) CheckResults() error {
	return cmp.Or(r.WrongReads.checkNone(), checkMisses(r.listRows()))
}

// WriteText implements Report.
func (r *BytePathReport) WriteText(writer io.Writer) {
	if len(r.FaultyVolumes) > 0 {
		fmt.Fprintf(writer, "Fault %s: %v\n", r.Options.Fault, r.FaultyVolumes)
	}
	fmt.Fprintf(writer, "Saved %.0f MB at %.0f MB/s (%.0f from 10%% to 90%%), with %d errors; %d offered frames never started\n",
		float64(r.SaveCost.ByteCount)/1e6, r.MegabytesPerSecond, r.SteadyMegabytesPerSecond, r.ErrorCount, r.UnstartedCount)
	fmt.Fprintf(writer, "Per saved byte: %.1f CPU s/GB in volumes and mounts (%.1f of that is their idle cost), %.2f bytes into volumes, %.2f on the WAN\n",
		r.VolumeCPUSecondsPerGB+r.MountCPUSecondsPerGB, r.IdleCPUSecondsPerGB, r.VolumeBytesPerByte, r.LinkBytesPerByte)
	fmt.Fprintf(writer, "Sockets of a volume: %.0f on average, %d at most\n", r.SaveCost.MeanSocketCount, r.SaveCost.MaxSocketCount)
	read := r.ReadCost
	fmt.Fprintf(writer, "Verified %.0f MB at %.0f MB/s, with %.2f bytes per byte on the WAN: %d stale, %d torn, %d dangling\n\n", float64(read.ByteCount)/1e6,
		float64(read.ByteCount)/1e6/read.Seconds, read.divideByBytes(float64(read.LinkBytes)), r.WrongReads.Stale, r.WrongReads.Torn, r.WrongReads.Dangling)
	writeLatencyTable(writer, r.listRows())
	fmt.Fprintln(writer, "\nROLE\tIDLE (cores)\tSAVE (CPU s/GB)\tREAD (CPU s/GB)\tPEAK MEMORY OF ONE PROCESS, AFTER THE SAVES")
	for _, role := range slices.Sorted(maps.Keys(r.SaveCost.Usage)) {
		fmt.Fprintf(writer, "%s\t%.2f\t%.2f\t%.2f\t%v\n", role, r.Idle.Usage[role].CPUSeconds/r.Idle.Seconds,
			r.SaveCost.getCPUSecondsPerGB(role), read.getCPUSecondsPerGB(role), config.Size(r.SaveCost.Usage[role].PeakResidentBytes))
	}
}
