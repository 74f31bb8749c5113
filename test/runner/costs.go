package main

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
)

const (
	costsPath = "test/runner/costs.txt"
	// measuredCostsPath has the table with the measurements of the last run. `make update-test-costs` copies it to costsPath.
	measuredCostsPath = "bin/test/costs.txt"
	costsHeader       = "# Wall seconds, CPU seconds and name of each job. `make update-test-costs` writes this file.\n"

	// quickCPUSeconds take about a minute on 32 cores.
	quickCPUSeconds     = 1400
	maxQuickWallSeconds = 40
)

// cost is what one run of a job takes, with all its descendant processes.
type cost struct{ wallSeconds, cpuSeconds float64 }

// defaultCost is that of a job which is not in the table: it starts early, with two cores.
var defaultCost = cost{wallSeconds: 40, cpuSeconds: 80}

// readCosts sets the cost of each of jobs from the table at path.
func readCosts(path string, jobs []*job) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	costs := map[string]cost{}
	for line := range strings.Lines(string(content)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var name string
		var c cost
		if _, err := fmt.Sscan(line, &c.wallSeconds, &c.cpuSeconds, &name); err != nil || c.wallSeconds <= 0 {
			return fmt.Errorf("%s: line %q: expected wall seconds above 0, CPU seconds and a name", path, line)
		}
		costs[name] = c
	}
	for _, j := range jobs {
		j.cost = cmp.Or(costs[j.name], defaultCost)
	}
	return nil
}

// writeCosts writes a table of jobs. One that did not pass in results keeps its earlier cost.
func writeCosts(path string, jobs []*job, results []result) error {
	measured := map[*job]cost{}
	for _, r := range results {
		if r.outcome == outcomePassed {
			measured[r.job] = r.cost
		}
	}
	table := []byte(costsHeader)
	for _, j := range slices.SortedFunc(slices.Values(jobs), func(a, b *job) int { return cmp.Compare(a.name, b.name) }) {
		if c := cmp.Or(measured[j], j.cost); c != defaultCost {
			table = fmt.Appendf(table, "%.1f %.1f %s\n", max(c.wallSeconds, 0.1), c.cpuSeconds, j.name)
		}
	}
	return os.WriteFile(path, table, 0o644)
}

// selectQuickJobs takes the cheapest job of each package, then the second cheapest and so on, up to quickCPUSeconds.
func selectQuickJobs(jobs []*job) (selected []*job) {
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.cost.wallSeconds > maxQuickWallSeconds })
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Compare(a.cost.cpuSeconds, b.cost.cpuSeconds) })
	ranks, countByDirectory := map[*job]int{}, map[string]int{}
	for _, j := range jobs {
		ranks[j] = countByDirectory[j.directory]
		countByDirectory[j.directory]++
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return ranks[a] - ranks[b] })
	var cpuSeconds float64
	for _, j := range jobs {
		if cpuSeconds+j.cost.cpuSeconds <= quickCPUSeconds {
			selected, cpuSeconds = append(selected, j), cpuSeconds+j.cost.cpuSeconds
		}
	}
	return selected
}
