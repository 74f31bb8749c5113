package consensus

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var stressSeedCount = flag.Int("stress-seeds", 2, "number of seeds for TestRandomFaults")

// chainHistory checks that all observed states lie on one chain, in real-time order.
type chainHistory struct {
	t            testing.TB
	mutex        sync.Mutex
	states       map[uint64]chainState
	highestCount uint64
}

// recordOperation runs operation. Its state must include every command observed before it started.
func (h *chainHistory) recordOperation(addedCount uint64, operation func() (chainState, error)) {
	h.mutex.Lock()
	minCount := h.highestCount + addedCount
	h.mutex.Unlock()
	state, err := operation()
	if err != nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	assert.GreaterOrEqual(h.t, state.Count, minCount, "a command was lost or a read was stale")
	if earlier, found := h.states[state.Count]; found {
		assert.Equal(h.t, earlier, state, "two histories exist")
	}
	h.states[state.Count], h.highestCount = state, max(h.highestCount, state.Count)
}

// runUnderLoad calls injectFaults while clients write and read on every node, and checks their history.
func (c *testCluster) runUnderLoad(injectFaults func()) {
	history := &chainHistory{t: c.t, states: map[uint64]chainState{}}
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	startClient := func(addedCount uint64, operation func() (chainState, error)) {
		clients.Go(func() {
			for ticks := time.Tick(5 * time.Millisecond); ctx.Err() == nil; <-ticks {
				history.recordOperation(addedCount, operation)
			}
		})
	}
	for _, name := range c.names {
		startClient(1, func() (chainState, error) { return c.proposeOnce(fmt.Append(nil, generateID()), time.Second) })
		startClient(0, func() (chainState, error) {
			if process := c.getProcess(name); process != nil {
				return process.readAfterBarrier(time.Second)
			}
			return chainState{}, errStopped
		})
	}
	injectFaults()
	cancel()
	clients.Wait()
	c.waitUntilReady(c.names...)
	history.recordOperation(1, func() (chainState, error) { return c.commitCommand("last"), nil })
	c.requireState(history.states[history.highestCount], c.names...)
}

func TestReadDuringReplay(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.runUnderLoad(func() {
		for index := range 9 {
			c.restartNodes(c.names[index%len(c.names)])
			c.waitUntilReady(c.names...)
		}
	})
}

func TestCrashDuringApply(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	c.runUnderLoad(func() {
		for range 6 {
			leader := c.waitForLeader()
			for index := range 2000 {
				c.getProcess(leader).ProposeAsync(fmt.Append(nil, index), func(any, error) {})
			}
			require.NoError(t, c.getProcess(leader).compactLog(minRetainedLogBytes))
			c.restartNodes(leader)
			c.waitUntilReady(c.names...)
		}
	})
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *stressSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 3+2*(seed%2))
			injector := faultInjector{testCluster: c, random: rand.New(rand.NewPCG(uint64(seed), 0)), oldDisks: map[string]*testDisk{}}
			c.runUnderLoad(func() {
				for range 5 {
					injector.runRound()
				}
			})
		})
	}
}

type faultInjector struct {
	*testCluster
	random   *rand.Rand
	oldDisks map[string]*testDisk
}

func (f *faultInjector) chooseNodes(count int) (names []string) {
	for _, index := range f.random.Perm(len(f.names))[:count] {
		names = append(names, f.names[index])
	}
	return names
}

// runRound gives one node an old or empty disk, and interrupts its rejoin with more faults.
func (f *faultInjector) runRound() {
	victim := f.chooseNodes(1)[0]
	oldDisk := f.oldDisks[victim]
	for _, name := range f.names {
		f.oldDisks[name] = f.disks[name].copySyncedData()
	}
	delete(f.oldDisks, f.chooseNodes(1)[0])
	f.killNodes(victim)
	f.disks[victim] = oldDisk
	f.startNodes(victim)
	for range 6 {
		// The delay is part of the fault schedule, not a wait for a condition.
		<-time.After(time.Duration(f.random.ExpFloat64() * float64(probeInterval)))
		switch name := f.chooseNodes(1)[0]; f.random.IntN(5) {
		case 0:
			f.restartNodes(f.names...)
		case 1:
			f.restartNodes(f.chooseNodes(1 + f.random.IntN(len(f.names)))...)
		case 2:
			f.restartNodes(name)
		case 3:
			f.setIsolated(name, true)
		case 4:
			require.NoError(f.t, f.getProcess(name).compactLog(0))
		}
	}
	for _, name := range f.names {
		f.setIsolated(name, false)
	}
	f.commitCommand("after a round")
	f.waitUntilReady(f.names...)
}
