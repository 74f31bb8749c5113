package consensus

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/storage/pebbleio"
)

// withStorageActions assigns actions by the number of the command, starting at 1.
func withStorageActions(actions map[uint64]StorageAction) func(*Options) {
	return func(options *Options) {
		options.GetStorageAction = func(result any) StorageAction {
			state, _ := result.(chainState)
			return actions[state.Count]
		}
	}
}

func (p *testProcess) readRetained(id uint64) (state chainState, err error) {
	err = p.ViewRetained(0, id, func(reader pebble.Reader, _ uint64) (err error) {
		state, err = readChain(reader)
		return err
	})
	return state, err
}

func TestEveryReplicaRetainsTheSameSnapshot(t *testing.T) {
	c := newTestCluster(t, 3, withStorageActions(map[uint64]StorageAction{
		2: {Retention: &Retention{ID: 1}},
		3: {Retention: &Retention{ID: 2}},
		4: {Retention: &Retention{ID: 2, IsRenewal: true}},
		5: {Retention: &Retention{ID: 1, IsRenewal: true}},
	}))
	lagging := c.listOtherNodes(c.waitForLeader())[0] // It receives all commands at once.
	c.setIsolated(lagging, true)
	var last chainState
	for range 6 {
		last = c.commitCommand("command")
	}
	c.setIsolated(lagging, false)
	c.requireState(last, c.names...)
	for _, name := range c.names {
		state, err := c.getProcess(name).readRetained(2)
		require.NoError(t, err)
		require.EqualValues(t, 3, state.Count)
		_, err = c.getProcess(name).readRetained(1)
		coretest.RequireKind(t, core.KindCursorExpired, err)
	}
}

func TestReadOfAReplacedStateFails(t *testing.T) {
	c := newTestCluster(t, 1, withStorageActions(map[uint64]StorageAction{
		2: {BeginsReplacement: true},
		3: {Replacement: &pebbleio.RangeReplacement{Start: []byte("a"), End: []byte("z")}},
	}))
	c.commitCommand("write")
	require.ErrorIs(t, c.getProcess("a").View(func(reader pebble.Reader, _ uint64) error {
		c.commitCommand("begin")
		c.commitCommand("replace")
		_, err := readChain(reader)
		return err
	}), errStateReplaced)
}

func TestStateIsDurableBeforeItsReplacement(t *testing.T) {
	c := newTestCluster(t, 1, withStorageActions(map[uint64]StorageAction{1: {BeginsReplacement: true}}))
	expected := c.commitCommand("begin")
	c.killNodes("a")
	options := c.newOptions("a")
	database, _, err := openNewestState(options.Directory, NewStateOptions(options.FileSystem, options.Logger))
	require.NoError(t, err)
	defer database.Close()
	actual, err := readChain(database)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
