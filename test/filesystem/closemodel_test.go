package filesystem_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	closeRoundsPerSeed = 4
	maxCloseStepCount  = 40
)

var execveBlocks = flag.Bool("execve-blocks", false, "the kernel cannot compare the descriptors of a process that is in execve")

// description is the model of an open file description.
type description struct {
	opener     *agent
	accessMode int
	hasChanges bool
	// isSuperseded means that a later open has truncated the file, and so has a draft of its own.
	isSuperseded bool
}

// closeModel drives processes that share one file, and knows what another mount must see of it.
type closeModel struct {
	t      *testing.T
	w      workspace
	name   string
	random *rand.Rand

	agents      []*agent
	descriptors map[*agent]map[int]*description
	isWriter    map[*agent]bool // It has written, and has had a descriptor ever since.
	isIdle      map[*agent]bool // It has never opened or written the file.
	// mayAwaitRelease has the access modes of closed descriptions, which the mount may still count.
	mayAwaitRelease map[int]bool

	written, saved string
	isWritten      bool // Since the last truncation.
	openCount      int
	writeCount     int // Makes each content unique, so that equal ones mean that all is saved.
	isFinished     bool
	hidden         *agent // During this step the mount cannot tell its descriptors from others.
}

// testRandomCloses mixes opens, dup, fork, exec, redirects, kills and closes.
func testRandomCloses(t *testing.T, w workspace) {
	root := startAgent(t)
	for round := range closeRoundsPerSeed * *seedCount {
		first := root.forkChild()
		m := &closeModel{
			t: t, w: w, name: fmt.Sprint("round", round), random: rand.New(rand.NewPCG(round, 0)), written: "old", saved: "old",
			agents: []*agent{first}, descriptors: map[*agent]map[int]*description{first: {}},
			isWriter: map[*agent]bool{}, isIdle: map[*agent]bool{}, mayAwaitRelease: map[int]bool{},
		}
		w.a.writeFile(t, m.name, m.saved)
		m.runRound()
	}
}

func (m *closeModel) runRound() {
	var steps []string
	defer func() {
		if m.t.Failed() {
			m.t.Logf("steps of %s: %q", m.name, steps)
		}
	}()
	operations := []string{"open", "open", "write", "write", "write", "write", "dup", "redirect", "fork", "fork", "fork", "close", "close", "close", "exec", "exit", "kill"}
	for len(m.agents) > 0 && !m.isFinished {
		a, operation := m.agents[m.random.IntN(len(m.agents))], operations[m.random.IntN(len(operations))]
		number := -1
		if numbers := slices.Sorted(maps.Keys(m.descriptors[a])); len(numbers) > 0 {
			number = numbers[m.random.IntN(len(numbers))]
		}
		switch {
		case len(steps) >= maxCloseStepCount:
			operation = "exit"
		case number < 0:
			operation = "open"
		case len(m.agents) == 1 && (operation == "exit" || operation == "kill"):
			operation = "fork"
		}
		steps = append(steps, fmt.Sprint(a.processID, " ", operation, " ", number))
		m.runStep(a, operation, number)
	}
	for _, a := range m.agents {
		a.exitProcess()
	}
	m.checkSaved(m.saved, m.written)
}

func (m *closeModel) runStep(a *agent, operation string, number int) {
	table := m.descriptors[a]
	var closed []*description
	m.hidden = nil
	switch operation {
	case "open":
		m.openFile(a)
	case "write":
		if !table[number].isSuperseded {
			m.writeCount++
			text := fmt.Sprint("+", m.writeCount)
			a.makeCall("write", number, len(m.written), text)
			m.written += text
			m.isWritten, m.isWriter[a], m.isIdle[a], table[number].hasChanges = true, true, false, true
		}
	case "dup":
		table[a.makeCall("dup", number)] = table[number]
	case "redirect":
		if previous := table[standardOutput]; previous != nil && number != standardOutput {
			closed = append(closed, previous)
		}
		table[a.makeCall("redirect", number)] = table[number]
	case "fork":
		child := a.forkChild()
		m.agents, m.descriptors[child], m.isIdle[child] = append(m.agents, child), maps.Clone(table), true
	case "close":
		a.makeCall("close", number)
		closed = append(closed, table[number])
		delete(table, number)
	case "exec":
		if *execveBlocks && m.openCount > 1 {
			m.hidden = a
		}
		a.execProgram()
		for number, d := range table {
			if number != standardOutput {
				closed = append(closed, d)
				delete(table, number)
			}
		}
	case "exit":
		a.exitProcess()
		closed = m.removeAgent(a)
	case "kill":
		killAgents(a)
		m.checkKill(a, m.removeAgent(a))
		return
	}
	m.checkCloses(a, closed)
}

func (m *closeModel) openFile(a *agent) {
	opened := &description{opener: a, accessMode: []int{os.O_WRONLY, os.O_RDWR}[m.random.IntN(2)]}
	flags := opened.accessMode
	m.openCount++
	if m.written == m.saved && m.saved != "" && m.random.IntN(2) == 0 {
		for _, d := range m.listDescriptions(m.agents...) {
			d.isSuperseded = true
		}
		clear(m.isWriter)
		clear(m.mayAwaitRelease)
		flags, m.written, m.isWritten, opened.hasChanges = flags|os.O_TRUNC, "", false, true
	}
	m.descriptors[a][a.makeCall("open", m.w.a.getPath(m.name), flags)], m.isIdle[a] = opened, false
}

func (m *closeModel) removeAgent(a *agent) []*description {
	m.agents = slices.DeleteFunc(m.agents, func(other *agent) bool { return other == a })
	return m.listDescriptions(a)
}

// listDescriptions omits the superseded ones.
func (m *closeModel) listDescriptions(agents ...*agent) (descriptions []*description) {
	for _, a := range agents {
		for _, d := range m.descriptors[a] {
			if !d.isSuperseded && !slices.Contains(descriptions, d) {
				descriptions = append(descriptions, d)
			}
		}
	}
	return descriptions
}

func (m *closeModel) hasHolder(d *description, predicate func(*agent) bool) bool {
	return slices.ContainsFunc(m.agents, func(a *agent) bool { return predicate(a) && slices.Contains(m.listDescriptions(a), d) })
}

// isBeingWritten reports whether a process that is expected to finish the file has d, after a close by closer.
func (m *closeModel) isBeingWritten(d *description, closer *agent) bool {
	return m.hasHolder(d, func(a *agent) bool {
		return a != m.hidden && (a == closer || a == d.opener || a == closer.parent || m.isWriter[a] || a.parent == closer && !m.isWritten)
	})
}

func (m *closeModel) recordReleases(closed []*description) {
	for _, d := range closed {
		if !d.isSuperseded && !slices.Contains(m.listDescriptions(m.agents...), d) {
			m.mayAwaitRelease[d.accessMode] = true
		}
	}
}

func (m *closeModel) checkCloses(closer *agent, closed []*description) {
	m.recordReleases(closed)
	var mustSave, maySave bool
	for _, d := range closed {
		if d.isSuperseded {
			continue
		}
		mustSave = mustSave || d.hasChanges && !m.hasHolder(d, func(a *agent) bool {
			return a == closer || a == closer.parent || !m.isIdle[a] || !m.isWritten
		})
		maySave = maySave || m.mayAwaitRelease[d.accessMode] || slices.ContainsFunc(m.listDescriptions(m.agents...), func(other *description) bool {
			return other.accessMode == d.accessMode && !m.isBeingWritten(other, closer)
		})
	}
	m.isWriter[closer] = m.isWriter[closer] && len(m.listDescriptions(closer)) > 0
	switch {
	case mustSave:
		m.checkSaved(m.written)
	case maySave:
		m.checkSaved(m.saved, m.written)
	default:
		m.checkSaved(m.saved)
	}
}

func (m *closeModel) checkKill(killed *agent, closed []*description) {
	m.recordReleases(closed)
	isBystander := m.isIdle[killed] && !slices.ContainsFunc(m.listDescriptions(append(m.agents, killed)...), func(d *description) bool {
		return m.mayAwaitRelease[d.accessMode] || !m.hasHolder(d, func(a *agent) bool { return a == d.opener })
	})
	if m.written == m.saved || len(closed) == 0 || isBystander {
		m.checkSaved(m.saved)
		return
	}
	m.isFinished = true // The changes of the other processes may be saved or discarded.
	if !m.isWriter[killed] {
		return
	}
	m.written = m.saved
	m.w.a.requireContent(m.t, m.name, m.saved)
	for _, a := range m.agents {
		for number, d := range m.descriptors[a] {
			result := a.tryCall("close", number)
			delete(m.descriptors[a], number)
			if d.hasChanges && !d.isSuperseded && !slices.Contains(m.listDescriptions(m.agents...), d) {
				require.Equal(m.t, syscall.EIO, syscall.Errno(-result), "the last close of discarded changes")
			}
		}
	}
}

// checkSaved requires that the other mount reads one of the allowed contents.
func (m *closeModel) checkSaved(allowed ...string) {
	m.t.Helper()
	content, err := os.ReadFile(m.w.b.getPath(m.name))
	require.NoError(m.t, err)
	require.Contains(m.t, allowed, string(content))
	m.saved = string(content)
	for _, d := range m.listDescriptions(m.agents...) {
		d.hasChanges = d.hasChanges && m.saved != m.written
	}
}
