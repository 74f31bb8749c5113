package consensus

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

const (
	testTimeout = 30 * time.Second
	// refusalPeriod is how long a test observes that something does not happen.
	refusalPeriod = 2 * time.Second
	chainKey      = "chain"
)

// chainState is the number of applied commands and a hash of all of them, in order.
type chainState struct {
	Count uint64
	Hash  [sha256.Size]byte
}

// chainMachine keeps a chainState and the last command. Each result is the new chainState.
type chainMachine struct{}

func readChain(reader pebbleio.Reader) (state chainState, err error) {
	value, closer, err := reader.Get([]byte(chainKey))
	if errors.Is(err, pebble.ErrNotFound) {
		return state, nil
	}
	if err != nil {
		return state, err
	}
	_, err = binary.Decode(value, binary.BigEndian, &state)
	return state, errors.Join(err, closer.Close())
}

// Decode predicts the one key that every entry changes, so a stale read ahead would break the chain.
func (chainMachine) Decode(data []byte) (Command, error) {
	return Command{Value: data, ReadKeys: [][]byte{[]byte(chainKey)}}, nil
}

func (chainMachine) GetReferencedKey(_, _ []byte) []byte { return nil }

func (chainMachine) Apply(buffer *pebbleio.WriteBuffer, _ uint64, value any) (any, error) {
	command, _ := value.([]byte)
	state, readError := readChain(buffer)
	state = chainState{Count: state.Count + 1, Hash: sha256.Sum256(append(state.Hash[:], command...))}
	encoded, err := binary.Append(nil, binary.BigEndian, state)
	buffer.Set([]byte(chainKey), encoded)
	buffer.Set([]byte("last"), command)
	return state, errors.Join(readError, err)
}

func (chainMachine) FinishBatch(*pebbleio.WriteBuffer) error { return nil }

func (chainMachine) Publish(uint64, []any) {}

func (chainMachine) Reset(pebble.Reader, uint64) error { return nil }

// testDisk is an in-memory disk with injectable faults.
type testDisk struct {
	vfs.FS
	memory         *vfs.MemFS
	availableBytes atomic.Uint64
	injectFault    atomic.Pointer[errorfs.InjectorFunc]
}

func newTestDisk(memory *vfs.MemFS) *testDisk {
	disk := &testDisk{memory: memory}
	disk.availableBytes.Store(1 << 40)
	disk.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if inject := disk.injectFault.Load(); inject != nil {
			return (*inject)(operation)
		}
		return nil
	}))
	return disk
}

func (d *testDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.availableBytes.Load(), TotalBytes: 1 << 40}, nil
}

// copySyncedData returns the disk as a power loss would leave it.
func (d *testDisk) copySyncedData() *testDisk {
	return newTestDisk(d.memory.CrashClone(vfs.CrashCloneCfg{}))
}

// testProcess is one run of a node.
type testProcess struct {
	*Group
	listener *bufconn.Listener
	server   *grpc.Server
	cancel   context.CancelFunc
	exited   chan error
}

// testCluster is a group on an in-memory network. Only the test's goroutine starts and stops nodes.
type testCluster struct {
	t     testing.TB
	names []string
	disks map[string]*testDisk
	// Traffic waits until stallEndTime, in Unix nanoseconds, and new connections for dialDelay.
	stallEndTime, dialDelay atomic.Int64

	mutex       sync.Mutex
	members     []Member
	processes   map[string]*testProcess
	isolated    map[string]bool
	connections map[string][]net.Conn // By the name of either end.
}

// newTestCluster starts voterCount voters named a, b, and so on, and waits until they are ready.
func newTestCluster(t testing.TB, voterCount int, configure ...func(*Options)) *testCluster {
	c := &testCluster{
		t: t, disks: map[string]*testDisk{}, processes: map[string]*testProcess{},
		isolated: map[string]bool{}, connections: map[string][]net.Conn{},
	}
	for index := range voterCount {
		c.names = append(c.names, string(rune('a'+index)))
		c.members = append(c.members, Member{Name: c.names[index]})
	}
	t.Cleanup(func() { c.killNodes(c.listRunningNodes()...) })
	for _, name := range c.names {
		c.startNode(name, configure...)
	}
	c.waitUntilReady(c.names...)
	return c
}

func (c *testCluster) newOptions(name string) Options {
	if c.disks[name] == nil {
		c.disks[name] = newTestDisk(vfs.NewCrashableMem())
	}
	return Options{
		Name: name, Directory: "/data", StateMachine: chainMachine{}, FileSystem: c.disks[name],
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
		GetMembers: func() []Member {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			return c.members
		},
		Connect: func(target string) (*grpc.ClientConn, error) {
			return grpc.NewClient("passthrough:///"+target, grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithConnectParams(grpc.ConnectParams{MinConnectTimeout: handshakeTimeout + healthTimeout, Backoff: backoff.DefaultConfig}),
				grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return c.dialNode(ctx, name, target) }))
		},
	}
}

func (c *testCluster) startNode(name string, configure ...func(*Options)) {
	options := c.newOptions(name)
	for _, change := range configure {
		change(&options)
	}
	group, err := Open(options)
	require.NoError(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	process := &testProcess{
		Group: group, listener: bufconn.Listen(64 << 10), server: grpc.NewServer(grpc.MaxRecvMsgSize(core.MaxMessageSize)),
		cancel: cancel, exited: make(chan error, 1),
	}
	group.Register(process.server)
	go func() { _ = process.server.Serve(process.listener) }()
	go func() {
		process.exited <- group.Run(ctx)
		close(process.exited)
	}()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.processes[name] = process
}

func (c *testCluster) startNodes(names ...string) {
	for _, name := range names {
		c.startNode(name)
	}
}

// killNodes cuts the power of the named nodes: connections close and unsynced data is lost.
func (c *testCluster) killNodes(names ...string) {
	var killed []*testProcess
	c.mutex.Lock()
	for _, name := range names {
		killed = append(killed, c.processes[name])
		for _, connection := range c.connections[name] {
			_ = connection.Close()
		}
		delete(c.processes, name)
		delete(c.connections, name)
	}
	c.mutex.Unlock()
	for _, name := range names {
		c.disks[name] = c.disks[name].copySyncedData()
	}
	for _, process := range killed {
		process.endLifetime(errStopped)
		process.server.Stop()
		process.cancel()
		require.NoError(c.t, <-process.exited)
	}
}

func (c *testCluster) restartNodes(names ...string) {
	c.killNodes(names...)
	c.startNodes(names...)
}

// partitionedConnection silently discards all traffic from the first write while either end is isolated.
type partitionedConnection struct {
	net.Conn
	isBlocked    func() bool
	stallEndTime *atomic.Int64
	broken       atomic.Bool
}

func (p *partitionedConnection) waitForStallEnd() {
	if remaining := time.Until(time.Unix(0, p.stallEndTime.Load())); remaining > 0 {
		_ = core.Sleep(context.Background(), remaining)
	}
}

func (p *partitionedConnection) Write(data []byte) (int, error) {
	p.waitForStallEnd()
	if p.isBlocked() {
		p.broken.Store(true)
	}
	if p.broken.Load() {
		return len(data), nil
	}
	return p.Conn.Write(data)
}

func (p *partitionedConnection) Read(data []byte) (int, error) {
	for {
		count, err := p.Conn.Read(data)
		p.waitForStallEnd()
		if err != nil || !p.broken.Load() {
			return count, err
		}
	}
}

func (c *testCluster) dialNode(ctx context.Context, source, target string) (net.Conn, error) {
	errRefused := fmt.Errorf("connection from %s to %s refused", source, target)
	process := c.getProcess(target)
	if process == nil || core.Sleep(ctx, time.Duration(c.dialDelay.Load())) != nil {
		return nil, errRefused
	}
	connection, err := process.listener.DialContext(ctx)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.processes[source] == nil || c.processes[target] != process {
		return nil, errors.Join(errRefused, connection.Close())
	}
	c.connections[source] = append(c.connections[source], connection)
	c.connections[target] = append(c.connections[target], connection)
	return &partitionedConnection{Conn: connection, stallEndTime: &c.stallEndTime, isBlocked: func() bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.isolated[source] || c.isolated[target]
	}}, nil
}

func (c *testCluster) setIsolated(name string, isolated bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isolated[name] = isolated
}

func (c *testCluster) setMembers(members ...Member) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members = members
}

func (c *testCluster) getProcess(name string) *testProcess {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[name]
}

func (c *testCluster) listRunningNodes() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.processes))
}

func (c *testCluster) listOtherNodes(excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(c.names), func(name string) bool { return slices.Contains(excluded, name) })
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, testTimeout, 5*time.Millisecond, description)
}

func (c *testCluster) waitUntilReady(names ...string) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint(names, " are ready"), func() bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !c.getProcess(name).GetStatus().Ready })
	})
}

// findLeader returns the running leader with the highest term, or nil.
func (c *testCluster) findLeader() (leader *testProcess) {
	var highestTerm uint64
	for _, name := range c.listRunningNodes() {
		if process := c.getProcess(name); process != nil {
			if status := process.GetStatus(); status.IsLeader && status.Term > highestTerm {
				leader, highestTerm = process, status.Term
			}
		}
	}
	return leader
}

func (c *testCluster) waitForLeader() string {
	var leader *testProcess
	c.waitUntil("a leader exists", func() bool {
		leader = c.findLeader()
		return leader != nil
	})
	return leader.options.Name
}

func (c *testCluster) proposeOnce(command []byte, timeout time.Duration) (chainState, error) {
	leader := c.findLeader()
	if leader == nil {
		return chainState{}, errors.New("no leader")
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	result, err := leader.Propose(ctx, command)
	state, _ := result.(chainState)
	return state, err
}

// commitCommand proposes command until a leader acknowledges it.
func (c *testCluster) commitCommand(command string) (state chainState) {
	c.t.Helper()
	c.waitUntil("a command commits", func() bool {
		var err error
		state, err = c.proposeOnce([]byte(command), testTimeout)
		return err == nil
	})
	return state
}

func (p *testProcess) readAfterBarrier(timeout time.Duration) (state chainState, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, err = p.WaitForBarrier(ctx)
	if err == nil {
		err = p.View(func(reader pebble.Reader, _ uint64) error {
			state, err = readChain(reader)
			return err
		})
	}
	return state, err
}

func (c *testCluster) requireState(expected chainState, names ...string) {
	c.t.Helper()
	for _, name := range names {
		actual, err := c.getProcess(name).readAfterBarrier(testTimeout)
		require.NoError(c.t, err, "node %s", name)
		require.Equal(c.t, expected, actual, "node %s", name)
	}
}

func (c *testCluster) requireNoRead(name string) {
	c.t.Helper()
	state, err := c.getProcess(name).readAfterBarrier(refusalPeriod)
	require.ErrorIs(c.t, err, context.DeadlineExceeded, "node %s served a state with %d commands", name, state.Count)
}
