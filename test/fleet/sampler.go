package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

const (
	samplesFileName = "samples.jsonl"
	sampleInterval  = time.Second
)

// The counters of a sample. All are cumulative. Times are in milliseconds, and CPU times are sums over the cores.
const (
	counterTime       = iota // Since the epoch.
	counterProductCPU        // Of the machine's servers or mounts.
	counterLoadCPU           // Of the benchmarks.
	counterProcessCPU        // Of all processes, those above included.
	counterInterrupts        // Hard and soft: mostly the kernel's networking.
	counterIOWait
	counterStolen
	counterIdle
	counterReceivedBytes // On the interface with the machine's address, like the next.
	counterSentBytes
	counterDiskBusy // The sum, over the intervals, of the busiest disk's time.
	counterCount
)

// sample is a line of the samples file, whose first line is the machine's address.
type sample [counterCount]int64

// sampler records the use of one machine from the kernel's counters.
type sampler struct {
	file          *os.File
	interfaceName string
	stopping      chan struct{}
	stopped       chan error

	mutex        sync.Mutex
	processes    map[int]*followedProcess
	diskBusyTime map[string]uint64
	current      sample
}

type followedProcess struct {
	counter int
	cpuTime int64
}

func startSampler(address, path string) (*sampler, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	s := &sampler{
		file: file, interfaceName: findInterface(address), stopping: make(chan struct{}), stopped: make(chan error),
		processes: map[int]*followedProcess{}, diskBusyTime: map[string]uint64{},
	}
	go func() {
		encoder := json.NewEncoder(file)
		err := encoder.Encode(address)
		for isStopping := false; err == nil; {
			if err = s.takeSample(); err == nil {
				err = encoder.Encode(s.current)
			}
			if isStopping {
				break
			}
			select {
			case <-s.stopping:
				isStopping = true
			case <-time.After(sampleInterval):
			}
		}
		s.stopped <- err
	}()
	return s, nil
}

// stop takes a last sample.
func (s *sampler) stop() error {
	close(s.stopping)
	return errors.Join(<-s.stopped, s.file.Close())
}

// findInterface returns the name of the interface that has host's address or, failing that, its network.
func findInterface(host string) (name string) {
	address, err := net.ResolveIPAddr("ip", host)
	if err != nil {
		return "" // The machine's servers report that.
	}
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		networks, _ := candidate.Addrs()
		for _, assigned := range networks {
			if network, isIP := assigned.(*net.IPNet); isIP && (network.IP.Equal(address.IP) || name == "" && network.Contains(address.IP)) {
				name = candidate.Name
			}
		}
	}
	return name
}

// followProcess adds the CPU time of a new process to counter, until it exits.
func (s *sampler) followProcess(pid, counter int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.processes[pid] = &followedProcess{counter: counter}
}

func convertToMilliseconds(seconds float64) int64 { return int64(seconds * 1000) }

func (s *sampler) takeSample() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	system, systemErr := procfs.NewDefaultFS()
	devices, devicesErr := blockdevice.NewDefaultFS()
	if err := errors.Join(systemErr, devicesErr); err != nil {
		return err
	}
	stat, statErr := system.Stat()
	interfaces, networkErr := system.NetDev()
	disks, diskErr := devices.ProcDiskstats()
	cpu, current := stat.CPUTotal, &s.current
	current[counterTime] = time.Now().UnixMilli()
	current[counterProcessCPU], current[counterInterrupts] = convertToMilliseconds(cpu.User+cpu.Nice+cpu.System), convertToMilliseconds(cpu.IRQ+cpu.SoftIRQ)
	current[counterIOWait], current[counterStolen], current[counterIdle] = convertToMilliseconds(cpu.Iowait), convertToMilliseconds(cpu.Steal), convertToMilliseconds(cpu.Idle)
	current[counterReceivedBytes], current[counterSentBytes] = int64(interfaces[s.interfaceName].RxBytes), int64(interfaces[s.interfaceName].TxBytes)
	var maxBusyTime uint64
	for _, disk := range disks {
		if previous, isKnown := s.diskBusyTime[disk.DeviceName]; isKnown && disk.IOsTotalTicks > previous {
			maxBusyTime = max(maxBusyTime, disk.IOsTotalTicks-previous)
		}
		s.diskBusyTime[disk.DeviceName] = disk.IOsTotalTicks
	}
	current[counterDiskBusy] += int64(maxBusyTime)
	for pid, followed := range s.processes {
		process, err := system.Proc(pid)
		var stat procfs.ProcStat
		if err == nil {
			stat, err = process.Stat()
		}
		if err != nil {
			delete(s.processes, pid)
			continue
		}
		cpuTime := convertToMilliseconds(stat.CPUTime())
		current[followed.counter] += cpuTime - followed.cpuTime
		followed.cpuTime = cpuTime
	}
	return errors.Join(statErr, networkErr, diskErr)
}

// readSamples returns each machine's samples, by its address. A file may end anywhere, since its machine may still run.
func readSamples(paths []string) (samplesByAddress map[string][]sample, failures error) {
	samplesByAddress = map[string][]sample{}
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		var address string
		decoder := json.NewDecoder(file)
		if err := decoder.Decode(&address); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", path, err))
		}
		for current := (sample{}); decoder.Decode(&current) == nil; {
			samplesByAddress[address] = append(samplesByAddress[address], current)
		}
		_ = file.Close() // It was only read.
	}
	return samplesByAddress, failures
}

// usage is the growth of the counters in some interval, added up over any number of machines.
type usage [counterCount]float64

// computeUsage interpolates between samples. It leaves out the part of the interval that they do not cover.
func computeUsage(samples []sample, start, end time.Time) (growth usage) {
	first, _ := slices.BinarySearchFunc(samples, start.UnixMilli(), func(s sample, time int64) int { return cmp.Compare(s[counterTime], time) })
	for index := max(first, 1); index < len(samples); index++ {
		previous, next := samples[index-1], samples[index]
		overlap := min(next[counterTime], end.UnixMilli()) - max(previous[counterTime], start.UnixMilli())
		for counter := 0; counter < counterCount && overlap > 0; counter++ {
			growth[counter] += float64(next[counter]-previous[counter]) * float64(overlap) / float64(next[counterTime]-previous[counterTime])
		}
	}
	return growth
}

func (u *usage) addUsage(other usage) {
	for counter, value := range other {
		u[counter] += value
	}
}

// getCPUPercent returns a CPU counter as a percentage of all cores' time.
func (u *usage) getCPUPercent(counter int) float64 {
	return 100 * u[counter] / max(u[counterProcessCPU]+u[counterInterrupts]+u[counterIOWait]+u[counterStolen]+u[counterIdle], 1)
}

// getRate returns the growth of counter per second and machine.
func (u *usage) getRate(counter int) float64 { return 1000 * u[counter] / max(u[counterTime], 1) }
