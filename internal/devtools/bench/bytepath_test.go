package bench

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSteadyRateLeavesOutTheStartAndTheTail(t *testing.T) {
	startTime := time.Now()
	var frames []savedFrame
	for _, seconds := range []int{20, 2, 3, 4, 5, 6, 7, 8, 9, 10} {
		frames = append(frames, savedFrame{header: contentHeader{Size: 1e6}, savedTime: startTime.Add(time.Duration(seconds) * time.Second)})
	}
	overall, steady := computeSaveRates(frames, startTime)
	require.InDelta(t, 0.5, overall, 1e-9)
	require.InDelta(t, 1, steady, 1e-9)
	overall, _ = computeSaveRates(nil, startTime)
	require.Zero(t, overall)
}

func TestSocketCounterCountsEachReceivedByteOnce(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp4", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer server.Close()
	transfer := func(byteCount int64) {
		_, err := client.Write(make([]byte, byteCount))
		require.NoError(t, err)
		_, err = io.CopyN(io.Discard, server, byteCount)
		require.NoError(t, err)
	}
	transfer(100)
	counter, err := newSocketCounter([]int{os.Getpid()})
	require.NoError(t, err)
	for range 5 {
		transfer(1000)
		require.NoError(t, counter.takeSample())
	}
	require.NoError(t, counter.takeSample())
	require.InDelta(t, 5050, counter.receivedBytes, 50) // The first sample may miss a socket while others on the machine close.
	require.Equal(t, 2, counter.peakCountsByPID[os.Getpid()])
}
