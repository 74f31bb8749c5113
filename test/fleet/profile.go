package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const maxProfileDuration = 10 * time.Second

// storeProfiles stores the goroutines of the machine's first daemon at the middle of the load, and then
// a CPU profile. A fault may have stopped the daemon, so a missing profile does not fail the run.
func (r phaseRun) storeProfiles(ctx context.Context) error {
	duration := time.Duration(r.Duration)
	if err := sleepUntil(ctx, r.loadTime.Add(duration/2)); err != nil {
		return err
	}
	cpuQuery := fmt.Sprint("profile?seconds=", max(1, int(min(duration/3, maxProfileDuration).Seconds())))
	for _, profile := range [][2]string{{"goroutines.pprof", "goroutine"}, {"cpu.pprof", cpuQuery}} {
		content, err := r.fetchPage(ctx, "debug/pprof/"+profile[1])
		if err != nil {
			slog.Warn("cannot fetch a profile", "phase", r.Name, "error", err)
		} else if err := r.writeOutput(profile[0], content); err != nil {
			return err
		}
	}
	return nil
}

func (m *machine) fetchPage(ctx context.Context, path string) ([]byte, error) {
	// A daemon serves profiles only to its own machine, which it recognizes by the loopback address.
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}}
	client := &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}, Timeout: 3 * maxProfileDuration}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.getMetricsAddress()+"/"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}
