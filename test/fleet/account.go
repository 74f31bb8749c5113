package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
)

const (
	// storedBytesPerByte is the least that a save brings into volumes: two stripes of 8+2.
	storedBytesPerByte = 2.5
	// bulkShare of the machines have finished when the tail of a phase begins.
	bulkShare          = 0.9
	listedMachineCount = 5

	// A late machine had more work if its bytes exceed its site's median by moreWorkFactor.
	moreWorkFactor = 1.25
	// A machine is short of CPU if its host stole more than maxStolenPercent, or it was idle for less than minIdlePercent.
	maxStolenPercent, minIdlePercent = 20, 10
)

// timeAccount is the bench.Report that explains one run of the farm mix from all machines' samples.
type timeAccount struct {
	*plan

	samplesByAddress map[string][]sample
	tcp              tcpReport // The last before job, if any.
	job              *bench.DeliverReport
}

func (a timeAccount) CheckResults() error { return nil }

// getEndTime returns when the job's last operation ended, or zero if there is no job.
func (a timeAccount) getEndTime() (endTime time.Time) {
	if a.job == nil {
		return endTime
	}
	var end time.Duration
	for _, current := range a.job.Farm.ListPhases() {
		end = max(end, current.GetEnd(1))
	}
	return a.job.Farm.StartTime.Add(end)
}

func (a timeAccount) getUsage(machine host, start, end time.Duration) usage {
	return computeUsage(a.samplesByAddress[machine.address], a.job.Farm.StartTime.Add(start), a.job.Farm.StartTime.Add(end))
}

func (a timeAccount) WriteText(writer io.Writer) {
	phases := a.job.Farm.ListPhases()
	saving, delivering, verifying := phases[0], phases[1], phases[2]
	a.writeLimit(writer, saving, delivering)
	for _, current := range []bench.FarmPhase{saving, verifying} {
		a.writeUsageTable(writer, current)
	}
	a.writeCostsPerByte(writer, saving)
	a.writeLastMachines(writer, phases)
	a.writeStarvedVolumes(writer, saving)
}

// computeLimit returns the bytes per second that the network lets a cluster save, if
// readShare of them are also read at another site, and an explanation of that figure.
func computeLimit(insideRate, acrossRate, readShare float64) (rate float64, explanation string) {
	totalRate := max(insideRate, acrossRate)
	return min(totalRate/(storedBytesPerByte+readShare), acrossRate/(1+readShare)), fmt.Sprintf(
		"plain TCP brought volumes %.2f GB/s, and a saved byte needs %.2f there (%.1f for two stripes, %.2f read); %.2f GB/s crossed sites, and it needs %.2f there",
		totalRate/1e9, storedBytesPerByte+readShare, storedBytesPerByte, readShare, acrossRate/1e9, 1+readShare)
}

func (a timeAccount) writeLimit(writer io.Writer, saving, delivering bench.FarmPhase) {
	savedBytes, duration := float64(saving.CountBytes()), max(saving.GetEnd(1), a.job.Offered.Duration)
	savedCount, failedCount := 0, 0
	for _, work := range saving.Machines {
		savedCount, failedCount = savedCount+work.OperationCount-work.ErrorCount, failedCount+work.ErrorCount
	}
	fmt.Fprintf(writer, "Saved %d frames of %.1f GB in %.1f s, late ones included: %.0f frames/min, %.2f GB/s. %d failed or never started\n",
		savedCount, savedBytes/1e9, duration.Seconds(), float64(savedCount)/duration.Minutes(), savedBytes/1e9/duration.Seconds(), failedCount)
	_, insideRate := a.tcp.listRates(tcpInsideSites)
	_, acrossRate := a.tcp.listRates(tcpAcrossSites)
	if acrossRate == 0 || savedBytes == 0 {
		fmt.Fprintln(writer, "The limit is unknown: it needs saved frames, and `tcp` in this or an earlier phase")
		return
	}
	rate, explanation := computeLimit(insideRate, acrossRate, float64(delivering.CountBytes())/savedBytes)
	fmt.Fprintf(writer, "The limit is %.2f GB/s, or %.0f frames/min: %s\n", rate/1e9, 60*rate/float64(a.job.Offered.FrameSize), explanation)
	closeFloor := 2 * a.job.Target.Sites[0].GetNearestRoundTrip().Seconds()
	leastSeconds := max(a.job.Offered.Duration.Seconds(), savedBytes/rate) + closeFloor
	fmt.Fprintf(writer, "The least time is %.1f s: the load's length, or its bytes at that rate, plus two round trips\n", leastSeconds)
	fmt.Fprintf(writer, "The run took %.2f x that time, at %.0f%% of that rate\n", duration.Seconds()/leastSeconds, 100*savedBytes/duration.Seconds()/rate)
}

func (a timeAccount) writeUsageTable(writer io.Writer, current bench.FarmPhase) {
	start, end := current.Start, current.GetEnd(bulkShare)
	fmt.Fprintf(writer, "\nWhile %s, from %.1f s until 90%% of its machines had finished at %.1f s. CPU is in %% of all cores; rates are per machine.\n",
		current.Name, start.Seconds(), end.Seconds())
	fmt.Fprintln(writer, "MACHINES\tSAMPLED\tSHOTFS\tLOAD\tOTHER PROCESSES\tINTERRUPTS\tDISK WAIT\tSTOLEN\tIDLE\tIN (MB/s)\tOUT (MB/s)\tDISK BUSY (%)")
	for _, site := range a.Topology.Sites {
		for _, role := range roles {
			machines := a.selectHosts(func(candidate host) bool { return candidate.site == site && candidate.role == role })
			total, sampledCount := a.sumUsage(machines, start, end)
			if len(machines) == 0 {
				continue
			}
			product, load := total.getCPUPercent(counterProductCPU), total.getCPUPercent(counterLoadCPU)
			fmt.Fprintf(writer, "%s %s\t%d of %d\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", site, role, sampledCount, len(machines),
				product, load, max(0, total.getCPUPercent(counterProcessCPU)-product-load), total.getCPUPercent(counterInterrupts),
				total.getCPUPercent(counterIOWait), total.getCPUPercent(counterStolen), total.getCPUPercent(counterIdle),
				total.getRate(counterReceivedBytes)/1e6, total.getRate(counterSentBytes)/1e6, total.getRate(counterDiskBusy)/10)
		}
	}
}

func (a timeAccount) sumUsage(machines []host, start, end time.Duration) (total usage, sampledCount int) {
	for _, machine := range machines {
		if growth := a.getUsage(machine, start, end); growth[counterTime] > 0 {
			total.addUsage(growth)
			sampledCount++
		}
	}
	return total, sampledCount
}

func (a timeAccount) writeCostsPerByte(writer io.Writer, saving bench.FarmPhase) {
	sumRole := func(role string) usage {
		total, _ := a.sumUsage(a.selectHosts(func(candidate host) bool { return candidate.role == role }), 0, saving.GetEnd(1))
		return total
	}
	volumes, clients, savedBytes := sumRole(roleVolume), sumRole(roleClient), float64(max(saving.CountBytes(), 1))
	fmt.Fprintf(writer, "\nPer saved byte, with the reads until the last save: %.2f bytes into volume machines; CPU s/GB of volumes %.1f, of mounts %.1f, of the load %.1f\n",
		volumes[counterReceivedBytes]/savedBytes, volumes[counterProductCPU]*1e6/savedBytes, clients[counterProductCPU]*1e6/savedBytes, clients[counterLoadCPU]*1e6/savedBytes)
}

// writeLastMachines lists the last of each phase's tail.
func (a timeAccount) writeLastMachines(writer io.Writer, phases []bench.FarmPhase) {
	fmt.Fprintln(writer, "\nLAST MACHINES\tPHASE\tEND (s)\tBYTES OVER ITS SITE'S MEDIAN\tSTOLEN\tIDLE\tCAUSE")
	for _, current := range phases {
		for index := len(current.Machines) - 1; index >= 0 && index >= len(current.Machines)-listedMachineCount; index-- {
			work := current.Machines[index]
			for _, machine := range a.selectHosts(func(h host) bool { return h.role == roleClient && h.site == work.Site && h.index == work.Index }) {
				growth, workFactor := a.getUsage(machine, current.Start, work.End), float64(work.ByteCount)/float64(max(findMedianBytes(current, work.Site), 1))
				fmt.Fprintf(writer, "%s (%s)\t%s\t%.1f\t%.2f\t%.0f\t%.0f\t%s\n", machine.getName(), machine.address, current.Name, work.End.Seconds(),
					workFactor, growth.getCPUPercent(counterStolen), growth.getCPUPercent(counterIdle), explainDelay(work, workFactor, growth, current.Name == phases[0].Name))
			}
		}
	}
}

// findMedianBytes needs a machine of site in current.
func findMedianBytes(current bench.FarmPhase, site string) int64 {
	var byteCounts []int64
	for _, work := range current.Machines {
		if work.Site == site {
			byteCounts = append(byteCounts, work.ByteCount)
		}
	}
	slices.Sort(byteCounts)
	return byteCounts[len(byteCounts)/2]
}

func explainDelay(work bench.MachineWork, workFactor float64, growth usage, isSaving bool) string {
	var causes []string
	if work.ErrorCount > 0 {
		causes = append(causes, fmt.Sprint(work.ErrorCount, " errors"))
	}
	if workFactor > moreWorkFactor {
		causes = append(causes, "more work")
	}
	if growth[counterTime] > 0 && (growth.getCPUPercent(counterStolen) > maxStolenPercent || growth.getCPUPercent(counterIdle) < minIdlePercent) {
		causes = append(causes, "short of CPU")
	}
	explanation := cmp.Or(strings.Join(causes, ", "), "waiting for others")
	if isSaving {
		explanation += "; mostly in " + work.SaveSteps.GetLongestStep()
	}
	return explanation
}

// writeStarvedVolumes lists the volume machines that were least idle, since any writer may have waited for them.
func (a timeAccount) writeStarvedVolumes(writer io.Writer, saving bench.FarmPhase) {
	usageByHost := map[host]*usage{}
	volumes := a.selectHosts(func(candidate host) bool {
		usageByHost[candidate] = new(a.getUsage(candidate, 0, saving.GetEnd(1)))
		return candidate.role == roleVolume && usageByHost[candidate][counterTime] > 0
	})
	slices.SortStableFunc(volumes, func(x, y host) int {
		return cmp.Compare(usageByHost[x].getCPUPercent(counterIdle), usageByHost[y].getCPUPercent(counterIdle))
	})
	fmt.Fprintln(writer, "\nLEAST IDLE VOLUMES, WHILE SAVING\tSHOTFS\tDISK WAIT\tSTOLEN\tIDLE\tIN (MB/s)\tIN WITH PLAIN TCP (MB/s)")
	for _, volume := range volumes[:min(len(volumes), listedMachineCount)] {
		growth := usageByHost[volume]
		fmt.Fprintf(writer, "%s (%s)\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\n", volume.getName(), volume.address, growth.getCPUPercent(counterProductCPU),
			growth.getCPUPercent(counterIOWait), growth.getCPUPercent(counterStolen), growth.getCPUPercent(counterIdle),
			growth.getRate(counterReceivedBytes)/1e6, a.tcp.resultsByAddress[volume.address].BytesPerSecond[tcpInsideSites]/1e6)
	}
}
