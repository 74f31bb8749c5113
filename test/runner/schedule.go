package main

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

const (
	tickInterval = 100 * time.Millisecond
	// minWeight limits the number of jobs that only wait.
	minWeight = 0.3
	// timeBoundFactor multiplies the weight of a job with time bounds, and divides the measured load at which it starts.
	timeBoundFactor = 1.5
	// startCPUSeconds is what a cluster of three sites uses to start, on as many cores as it finds.
	startCPUSeconds = 7
	// minPoolSize is the smallest number of cores of a pool, if there are two.
	minPoolSize = 4
)

// getWeight returns the number of cores that j takes from the budget.
func (j *job) getWeight() float64 {
	weight := max(j.cost.cpuSeconds/j.cost.wallSeconds, minWeight)
	if j.hasTimeBounds {
		return weight * timeBoundFactor
	}
	return weight
}

// pool is a set of cores, and the jobs that may run only on them.
type pool struct {
	cores []int
	// maxLoad is the fraction of cores up to which jobs start, both by their weights and by measurement.
	maxLoad       float64
	queue         *[]*job // Longest first.
	runningCount  int
	runningWeight float64
	nextStartTime time.Time
}

// createPools gives the jobs with time bounds their own cores, in proportion to their share of the work.
// With too few cores for that, there is one pool.
func createPools(cores []int, maxLoad float64, jobs []*job) []*pool {
	jobs = slices.Clone(jobs)
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(b.cost.wallSeconds, a.cost.wallSeconds) })
	var sharedJobs, reservedJobs []*job
	var totalWork, reservedWork float64
	for _, j := range jobs {
		work := j.getWeight() * j.cost.wallSeconds
		totalWork += work
		if j.hasTimeBounds {
			reservedJobs, reservedWork = append(reservedJobs, j), reservedWork+work
		} else {
			sharedJobs = append(sharedJobs, j)
		}
	}
	if len(cores) < 2*minPoolSize || len(sharedJobs) == 0 || len(reservedJobs) == 0 {
		return []*pool{{cores: cores, maxLoad: maxLoad, queue: &jobs}}
	}
	reservedCount := min(max(int(math.Round(float64(len(cores))*reservedWork/totalWork)), minPoolSize), len(cores)-minPoolSize)
	return []*pool{
		{cores: cores[reservedCount:], maxLoad: maxLoad, queue: &sharedJobs},
		{cores: cores[:reservedCount], maxLoad: maxLoad, queue: &reservedJobs},
	}
}

// getCharge limits the weight of j to half of the budget, so that the pool need not become empty before j starts.
func (p *pool) getCharge(j *job) float64 {
	return min(j.getWeight(), max(p.maxLoad*float64(len(p.cores))/2, minPoolSize))
}

// takeJob removes and returns the next job if it may start now, or else returns nil. An idle pool starts any job.
func (p *pool) takeJob(load load) *job {
	if len(*p.queue) == 0 {
		return nil
	}
	j, coreCount := (*p.queue)[0], float64(len(p.cores))*(1-load.stolenFraction)
	maxBusyFraction := p.maxLoad
	if j.hasTimeBounds {
		maxBusyFraction /= timeBoundFactor
	}
	// The measured load covers a wrong weight, and a job whose load is uneven.
	if p.runningCount > 0 && (p.runningWeight+p.getCharge(j) > p.maxLoad*coreCount || time.Now().Before(p.nextStartTime) ||
		load.getBusyFraction(p.cores) > maxBusyFraction || load.isNearLimits) {
		return nil
	}
	*p.queue = (*p.queue)[1:]
	p.runningCount++
	p.runningWeight += p.getCharge(j)
	p.nextStartTime = time.Now().Add(time.Duration(min(j.cost.cpuSeconds, startCPUSeconds) / coreCount * float64(time.Second)))
	return j
}

// scheduleJobs calls runJob concurrently for the jobs of pools, and addResult for each in turn.
// Once ctx has ended it starts no job, and waits for those that run.
func scheduleJobs(ctx context.Context, pools []*pool, sampleLoad func() load, runJob func(*job, []int) result, addResult func(result)) {
	type completion struct {
		pool   *pool
		result result
	}
	completions, ticker := make(chan completion), time.NewTicker(tickInterval)
	defer ticker.Stop()
	var currentLoad load
	for {
		for index, p := range pools {
			// A pool that has finished helps the other. So jobs with and without time bounds never share a core.
			if p.runningCount == 0 && len(*p.queue) == 0 {
				p.queue = pools[len(pools)-1-index].queue
			}
			if ctx.Err() != nil {
				continue
			}
			if j := p.takeJob(currentLoad); j != nil {
				go func() { completions <- completion{p, runJob(j, p.cores)} }()
			}
		}
		if !slices.ContainsFunc(pools, func(p *pool) bool { return p.runningCount > 0 }) {
			return
		}
		select {
		case <-ticker.C:
			currentLoad = sampleLoad()
		case c := <-completions:
			c.pool.runningCount--
			c.pool.runningWeight -= c.pool.getCharge(c.result.job)
			addResult(c.result)
		}
	}
}
