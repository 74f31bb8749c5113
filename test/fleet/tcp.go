package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	tcpFileName = "tcp.json"
	// One connection carries only a window per round trip, so a machine sends on tcpConnectionCount.
	tcpConnectionCount = 32
	tcpCallSize        = 1 << 20
)

// The two tests, in order.
const (
	tcpInsideSites = iota
	tcpAcrossSites
	tcpTestCount
)

// tcpResult is what one volume machine received, while all of them sent and received at once.
type tcpResult struct {
	Address        string                `json:"address"`
	StartTime      time.Time             `json:"start_time"`
	BytesPerSecond [tcpTestCount]float64 `json:"bytes_per_second"`
}

// getTCPTestDuration counts, for each test, a ramp of half its length, and then one pause before the load.
func (p phase) getTCPTestDuration() time.Duration {
	return time.Duration(p.TCPDuration) * (3*tcpTestCount + 2) / 2
}

// measureTCP runs both tests at the end of the phase's setup.
func (r phaseRun) measureTCP(ctx context.Context) error {
	result := tcpResult{Address: r.address, StartTime: r.loadTime.Add(-r.getTCPTestDuration())}
	listener, err := net.Listen("tcp", net.JoinHostPort(r.address, tcpTestPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	var receivedBytes atomic.Int64
	go discardConnections(listener, &receivedBytes)
	duration := time.Duration(r.TCPDuration)
	for test := range tcpTestCount {
		rampTime := result.StartTime.Add(time.Duration(test) * duration * 3 / 2)
		if err := sleepUntil(ctx, rampTime); err != nil {
			return err
		}
		sendContext, stopSending := context.WithCancel(ctx)
		var senders sync.WaitGroup
		for _, peer := range r.chooseTCPPeers(test) {
			senders.Go(func() { sendBytes(sendContext, peer.address) })
		}
		err := sleepUntil(ctx, rampTime.Add(duration/2))
		initialBytes, startTime := receivedBytes.Load(), time.Now()
		err = errors.Join(err, sleepUntil(ctx, rampTime.Add(duration*3/2)))
		// A machine that is late must not report a burst as its rate.
		result.BytesPerSecond[test] = float64(receivedBytes.Load()-initialBytes) / max(time.Since(startTime), duration/2).Seconds()
		stopSending()
		senders.Wait()
		if err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(result)
	return errors.Join(err, r.writeOutput(tcpFileName, encoded))
}

// chooseTCPPeers spreads the connections of all senders evenly over their candidates.
func (m *machine) chooseTCPPeers(test int) (peers []host) {
	candidates := m.selectHosts(func(candidate host) bool {
		return candidate.role == roleVolume && candidate != m.host && (candidate.site == m.site) == (test == tcpInsideSites)
	})
	for index := 0; index < tcpConnectionCount && len(candidates) > 0; index++ {
		peers = append(peers, candidates[(m.index+m.siteIndex+index*len(candidates)/tcpConnectionCount)%len(candidates)])
	}
	return peers
}

// discardConnections counts what it receives, until listener and then each connection is closed.
func discardConnections(listener net.Listener, receivedBytes *atomic.Int64) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer connection.Close()
			buffer := make([]byte, tcpCallSize)
			for err := error(nil); err == nil; {
				var length int
				length, err = connection.Read(buffer)
				receivedBytes.Add(int64(length))
			}
		}()
	}
}

var getTCPPayload = sync.OnceValue(func() []byte {
	payload := make([]byte, tcpCallSize)
	_, _ = rand.Read(payload) // It never fails.
	return payload
})

// sendBytes sends until ctx ends. A peer that is down receives nothing, which the report shows.
func sendBytes(ctx context.Context, address string) {
	_ = waitUntil(ctx, func() error {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(address, tcpTestPort))
		if err != nil {
			return err
		}
		defer connection.Close()
		_ = connection.(*net.TCPConn).SetLinger(0) // Buffered bytes must not reach into the next measurement.
		defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
		for err == nil {
			_, err = connection.Write(getTCPPayload())
		}
		return err
	})
}

// tcpReport is the bench.Report of one phase's tests.
type tcpReport struct {
	resultsByAddress map[string]tcpResult
	volumeCount      int
	startTime        time.Time
	overlapsLoad     bool
}

// readTCPReport takes the time at which the previous load and its verification ended.
func (p *plan) readTCPReport(paths []string, previousEndTime time.Time) (report tcpReport, failures error) {
	report = tcpReport{resultsByAddress: map[string]tcpResult{}, volumeCount: len(p.selectHosts(func(candidate host) bool { return candidate.role == roleVolume }))}
	for _, path := range paths {
		var result tcpResult
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(encoded, &result)
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", path, err))
			continue
		}
		report.resultsByAddress[result.Address], report.startTime, report.overlapsLoad = result, result.StartTime, result.StartTime.Before(previousEndTime)
	}
	return report, failures
}

// listRates returns the machines' bytes per second in ascending order, and their total.
func (r tcpReport) listRates(test int) (rates []float64, total float64) {
	for result := range maps.Values(r.resultsByAddress) {
		rates, total = append(rates, result.BytesPerSecond[test]), total+result.BytesPerSecond[test]
	}
	slices.Sort(rates)
	return rates, total
}

func (r tcpReport) CheckResults() error {
	if len(r.resultsByAddress) == 0 {
		return errors.New("no volume machine has a result")
	}
	return nil
}

func (r tcpReport) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d of %d volume machines, all sending and receiving at once, from %v\n", len(r.resultsByAddress), r.volumeCount, r.startTime.Format(time.TimeOnly))
	if r.overlapsLoad {
		fmt.Fprintln(writer, "The previous phase was still running, so these rates, and a limit that follows from them, are too low.")
	}
	fmt.Fprintln(writer, "\nRECEIVED\tTOTAL (GB/s)\tSLOWEST MACHINE (MB/s)\tP10\tP50\tP90")
	for test, name := range []string{"inside the sites", "across the sites"} {
		if rates, total := r.listRates(test); len(rates) > 0 {
			fmt.Fprintf(writer, "%s\t%.2f\t%.0f\t%.0f\t%.0f\t%.0f\n", name, total/1e9, rates[0]/1e6, rates[len(rates)/10]/1e6, rates[len(rates)/2]/1e6, rates[len(rates)*9/10]/1e6)
		}
	}
}
