package filesystem_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

var (
	nameSeed       = flag.Uint64("name-seed", 1, "first seed of TestConcurrentNameChangesAreLinearizable")
	nameRoundCount = flag.Uint64("name-rounds", 6, "seeds for each layout of TestConcurrentNameChangesAreLinearizable")
)

const (
	nameThreadCount   = 6
	nameCallCount     = 40 // Of each thread in one round.
	unprivilegedUser  = 65534
	presentValue      = 1 // Of a directory or an empty file.
	sharedNameCount   = 5
	childIndex        = 4
	subdirectoryIndex = 5
	exclusiveIndex    = 6
)

var modelPaths = [...]string{"p/a", "p/b", "p/q/a", "p/q/b", "p/sub/a", "p/sub", "p/exclusive"}

// nameState has the value of each of modelPaths: zero if it is missing, and otherwise its size, which identifies a file.
type nameState [len(modelPaths)]int

type nameCallKind string

const (
	callStat      nameCallKind = "stat"
	callCreate    nameCallKind = "create" // symlink, link, mkdir or O_EXCL.
	callReplace   nameCallKind = "replace"
	callLinkFrom  nameCallKind = "link from"
	callRemove    nameCallKind = "remove"
	callRename    nameCallKind = "rename"
	callNoReplace nameCallKind = "rename without replacing"
	callExchange  nameCallKind = "exchange"
)

// nameCall is one system call and its result. source and target are indexes of modelPaths.
type nameCall struct {
	kind                  nameCallKind
	source, target, value int
	err                   error
}

func (c nameCall) String() string {
	return fmt.Sprintf("%s source=%s target=%s value=%d: %v", c.kind, modelPaths[c.source], modelPaths[c.target], c.value, c.err)
}

// listErrors returns every error whose condition holds for call.
func (s nameState) listErrors(call nameCall) (errnos []error) {
	isKind := func(kinds ...nameCallKind) bool { return slices.Contains(kinds, call.kind) }
	if isKind(callRename, callNoReplace, callExchange) && s[call.source] == 0 ||
		isKind(callStat, callLinkFrom, callRemove, callExchange) && s[call.target] == 0 || call.target == childIndex && s[subdirectoryIndex] == 0 {
		errnos = append(errnos, unix.ENOENT)
	}
	if isKind(callCreate, callNoReplace) && s[call.target] != 0 {
		errnos = append(errnos, unix.EEXIST)
	}
	if isKind(callRemove) && call.target == subdirectoryIndex && s[childIndex] != 0 {
		errnos = append(errnos, unix.ENOTEMPTY)
	}
	return errnos
}

// applyCall reports whether call can have its result in s, and returns the next state. A failed call changes nothing.
func (s nameState) applyCall(call nameCall) (isPossible bool, next nameState) {
	if errnos := s.listErrors(call); call.err != nil || len(errnos) > 0 {
		return slices.Contains(errnos, call.err), s
	}
	switch call.kind {
	case callStat, callLinkFrom:
		return s[call.target] == call.value, s
	case callCreate, callReplace, callRemove:
		s[call.target] = call.value
	case callExchange:
		s[call.source], s[call.target] = s[call.target], s[call.source]
	case callRename, callNoReplace:
		if s[call.source] != s[call.target] { // A rename between two names of one file changes nothing.
			s[call.source], s[call.target] = 0, s[call.source]
		}
	}
	return true, s
}

var nameModel = porcupine.Model{
	Init: func() any { return nameState{} },
	Step: func(state, input, _ any) (bool, any) {
		current, _ := state.(nameState)
		call, _ := input.(nameCall)
		return current.applyCall(call)
	},
}

// nameLayout selects the owner of the directories and the mounts of the threads.
type nameLayout struct{ isRemote, hasTwoMounts, changesMode bool }

// nameRound is the shared state of the threads that run one seed.
type nameRound struct {
	nameLayout
	t         *testing.T
	clock     atomic.Int64
	lastValue atomic.Int64

	mutex   sync.Mutex
	history []porcupine.Operation
}

// nameThread makes the calls of one thread.
type nameThread struct {
	*nameRound
	index      int
	random     *rand.Rand
	root       directory
	descriptor int // Of the directory p.
}

// resolvePath returns one of several ways to name modelPaths[index], which cause different path walks.
func (n *nameThread) resolvePath(index int) (descriptor int, path string) {
	relativePath := strings.TrimPrefix(modelPaths[index], "p/")
	prefixes := []string{"", "./", "../p/", "q/../", string(n.root) + "/p/", string(n.root) + "/alias//"}
	return n.descriptor, prefixes[n.random.IntN(len(prefixes))] + relativePath
}

func (n *nameThread) recordCall(call nameCall, run func(call *nameCall, descriptor int, path string) error) {
	descriptor, path := n.resolvePath(call.target)
	startTime := n.clock.Add(1)
	call.err = run(&call, descriptor, path)
	endTime := n.clock.Add(1)
	// The history omits these failures, so that any effect contradicts the model. As on a local
	// file system, link fails if the file loses its last name after the kernel has looked it up.
	if n.changesMode && errors.Is(call.err, unix.EACCES) || call.kind == callLinkFrom && errors.Is(call.err, unix.ENOENT) {
		return
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.history = append(n.history, porcupine.Operation{ClientId: n.index, Input: call, Call: startTime, Return: endTime})
}

func readValue(call *nameCall, descriptor int, path string) error {
	var status unix.Stat_t
	err := unix.Fstatat(descriptor, path, &status, unix.AT_SYMLINK_NOFOLLOW)
	call.value = max(int(status.Size), presentValue)
	return err
}

func (n *nameThread) runRandomCall() {
	target, value := n.random.IntN(sharedNameCount), presentValue+int(n.lastValue.Add(1))
	content, privateName := strings.Repeat("x", value), fmt.Sprint("../private/", value)
	writePrivateFile := func() { assert.NoError(n.t, os.WriteFile(n.root.getPath("p/"+privateName), []byte(content), 0o644)) }
	switch choice := n.random.IntN(16); {
	case choice < 2:
		n.recordCall(nameCall{kind: callStat, target: n.random.IntN(len(modelPaths))}, readValue)
	case choice < 4:
		n.recordCall(nameCall{kind: callCreate, target: target, value: value}, func(_ *nameCall, descriptor int, path string) error {
			return unix.Symlinkat(content, descriptor, path)
		})
	case choice < 5:
		writePrivateFile()
		for _, target := range []int{target, n.random.IntN(sharedNameCount)} {
			n.recordCall(nameCall{kind: callCreate, target: target, value: value}, func(_ *nameCall, descriptor int, path string) error {
				return unix.Linkat(descriptor, privateName, descriptor, path, 0)
			})
		}
	case choice < 6:
		writePrivateFile()
		n.recordCall(nameCall{kind: callReplace, target: target, value: value}, func(_ *nameCall, descriptor int, path string) error {
			return unix.Renameat(descriptor, privateName, descriptor, path)
		})
	case choice < 7:
		n.recordCall(nameCall{kind: callLinkFrom, target: target}, func(call *nameCall, descriptor int, path string) error {
			err := unix.Linkat(descriptor, path, descriptor, privateName, 0)
			statError := readValue(call, descriptor, privateName)
			assert.Equal(n.t, err == nil, statError == nil, "link returned %v, and stat of the new name %v", err, statError)
			return err
		})
	case choice < 9:
		n.removeName(target, 0)
	case choice < 13 || n.hasTwoMounts:
		n.renameTo(target)
	default:
		n.changeSpecialName()
	}
}

func (n *nameThread) removeName(target, flags int) {
	n.recordCall(nameCall{kind: callRemove, target: target}, func(_ *nameCall, descriptor int, path string) error {
		return unix.Unlinkat(descriptor, path, flags)
	})
}

func (n *nameThread) renameTo(target int) {
	kind := []nameCallKind{callRename, callRename, callNoReplace, callExchange}[n.random.IntN(4)]
	flags := map[nameCallKind]uint{callNoReplace: unix.RENAME_NOREPLACE, callExchange: unix.RENAME_EXCHANGE}[kind]
	n.recordCall(nameCall{kind: kind, source: n.random.IntN(sharedNameCount), target: target}, func(call *nameCall, descriptor int, path string) error {
		_, sourcePath := n.resolvePath(call.source)
		return unix.Renameat2(descriptor, sourcePath, descriptor, path, flags)
	})
}

// changeSpecialName needs a single mount: others see an exclusive create only after its close.
func (n *nameThread) changeSpecialName() {
	switch n.random.IntN(4) {
	case 0:
		n.recordCall(nameCall{kind: callCreate, target: subdirectoryIndex, value: presentValue}, func(_ *nameCall, descriptor int, path string) error {
			return unix.Mkdirat(descriptor, path, 0o755)
		})
	case 1:
		n.removeName(childIndex, 0)
		n.removeName(subdirectoryIndex, unix.AT_REMOVEDIR)
	case 2:
		n.recordCall(nameCall{kind: callCreate, target: exclusiveIndex, value: presentValue}, func(_ *nameCall, descriptor int, path string) error {
			file, err := unix.Openat(descriptor, path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644)
			if err != nil {
				return err
			}
			return unix.Close(file)
		})
	default:
		n.removeName(exclusiveIndex, 0)
	}
}

// toggleMode withdraws and restores write permission on p. Each must apply to the next call.
func (n *nameThread) toggleMode() {
	name := fmt.Sprint("probe-", n.lastValue.Add(1))
	assert.NoError(n.t, unix.Fchmod(n.descriptor, 0o555))
	assert.ErrorIs(n.t, unix.Symlinkat("x", n.descriptor, name), unix.EACCES)
	assert.NoError(n.t, unix.Chmod(n.root.getPath("p"), 0o755))
	assert.NoError(n.t, unix.Symlinkat("x", n.descriptor, name))
}

// runThread ends its OS thread, whose file system user it changes.
func (r *nameRound) runThread(root directory, seed uint64, index int, run func(*nameThread)) {
	runtime.LockOSThread()
	if os.Geteuid() == 0 {
		assert.NoError(r.t, unix.Setfsuid(unprivilegedUser))
	}
	descriptor, err := unix.Open(root.getPath("p"), unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if assert.NoError(r.t, err) {
		defer unix.Close(descriptor)
		run(&nameThread{nameRound: r, index: index, random: rand.New(rand.NewPCG(seed, uint64(index))), root: root, descriptor: descriptor})
	}
}

func runNameRound(t *testing.T, w workspace, layout nameLayout, seed uint64) {
	owner := map[bool]directory{false: w.a, true: w.remote}[layout.isRemote]
	owner.runScript(t, fmt.Sprintf(`mkdir -p p/q private; ln -s p alias; ((UID)) || chown -R %d p private`, unprivilegedUser))
	directory(w.a.getPath("p")).syncSite(t)
	round := &nameRound{nameLayout: layout, t: t}
	var threads sync.WaitGroup
	for index := range nameThreadCount {
		root := map[bool]directory{false: w.a, true: w.b}[layout.hasTwoMounts && index%2 == 1]
		threads.Go(func() {
			round.runThread(root, seed, index, func(thread *nameThread) {
				for range nameCallCount {
					thread.runRandomCall()
					if layout.changesMode && index == 0 && thread.random.IntN(8) == 0 {
						thread.toggleMode()
					}
				}
			})
		})
	}
	threads.Wait()
	threads.Go(func() {
		round.runThread(w.b, seed, nameThreadCount, func(thread *nameThread) {
			for target := range modelPaths {
				thread.recordCall(nameCall{kind: callStat, target: target}, readValue)
			}
		})
	})
	threads.Wait()
	if result, details := porcupine.CheckOperationsVerbose(nameModel, round.history, time.Minute); result != porcupine.Ok {
		t.Errorf("seed %d: the history is %s\n%s", seed, result, describeContradiction(round.history, details))
	}
	require.False(t, t.Failed(), "seed %d", seed)
}

// describeContradiction lists the calls around the first that the longest linearization lacks.
func describeContradiction(history []porcupine.Operation, details porcupine.LinearizationInfo) string {
	longest := slices.MaxFunc(append(details.PartialLinearizations()[0], nil), func(a, b []int) int { return len(a) - len(b) })
	var text strings.Builder
	for index := max(0, len(longest)-4*nameThreadCount); index < min(len(history), len(longest)+2*nameThreadCount); index++ {
		call := history[index]
		fmt.Fprintf(&text, "position %d, thread %d, time %d to %d: %v\n", slices.Index(longest, index), call.ClientId, call.Call, call.Return, call.Input)
	}
	return text.String()
}

// TestConcurrentNameChangesAreLinearizable lets threads compete for a few names, and searches for
// an order of their calls that explains every result and the final state at another mount.
func TestConcurrentNameChangesAreLinearizable(t *testing.T) {
	cluster := harness.StartCluster(t, newClusterOptions())
	for name, layout := range map[string]nameLayout{
		"OwnDirectory":    {},
		"RemoteDirectory": {isRemote: true},
		"TwoMounts":       {isRemote: true, hasTwoMounts: true},
		"ChangingMode":    {isRemote: true, changesMode: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := createWorkspace(t, cluster)
			for seed := *nameSeed; seed < *nameSeed+*nameRoundCount; seed++ {
				runNameRound(t, w.createChild(t, fmt.Sprint(seed)), layout, seed)
			}
			w.waitForMountMetric(t, "lon-mount-1", formatNameChangeMetric("unlocked"), func(count float64) bool { return count > 0 })
		})
	}
}
