package filesystem_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/test/harness"
)

// Processes on two mounts change three files of records (see testdata/record_calls.py), one call at a time. After each
// step another site reads the file. It must have every confirmed record, and none that nobody wrote.

const (
	recordSize       = 5000 // Records share pages.
	tableRecordCount = 5
	frameRecordCount = 3
	saveStepCount    = 150
	outageStep       = 100
	writersPerMount  = 3
	firstRecordValue = 2
	lastRecordValue  = firstRecordValue + saveStepCount
	oversizedIndex   = 1 << 30 // A write of this record exceeds the size limit, and so fails the save.
	tableName        = "table" // Changed under fcntl and OFD locks.
	appendedName     = "appended"
	frameName        = "frame" // Overwritten whole.
	sourceName       = "source"
)

// modelOpen is one open file description.
type modelOpen struct {
	descriptor int
	mayFail    bool // A kill or a failed save on its mount may have dropped changes that it shares.
	// unconfirmed has the values that it appended or wrote to the frame.
	unconfirmed []int
	// lockCommand is the blocking fcntl command of its locks, which are on lockedCount records from lockedIndex.
	lockCommand, lockedIndex, lockedCount int
	// writtenPositions has the position in modelRecord.values of each unconfirmed write to the table.
	writtenPositions map[int]int
}

type modelWriter struct {
	*agent
	mount  directory
	source int // The descriptor of sourceName.
	opens  map[string]*modelOpen
}

// modelRecord is the history of one record of the table. Values before oldestPosition must not appear again.
type modelRecord struct {
	values         []int
	oldestPosition int
}

type saveModel struct {
	t       *testing.T
	w       workspace
	root    *agent
	random  *rand.Rand
	writers []*modelWriter
	steps   []string

	lastValue int
	records   [tableRecordCount]modelRecord
	// mustBeAppended has every appended value, and is true for the confirmed ones. appended is the file as last read.
	mustBeAppended map[int]bool
	appended       []int
	frameValue     int
	modes          map[string]os.FileMode
}

func TestRandomSaves(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := newSaveModel(t, createWorkspace(t, harness.StartCluster(t, newClusterOptions())), seed)
			defer func() {
				if t.Failed() {
					t.Logf("steps:\n%s", strings.Join(m.steps, "\n"))
				}
			}()
			for step := range saveStepCount {
				if writer := m.writers[m.random.IntN(len(m.writers))]; step == outageStep {
					m.failUnlockByOutage(writer)
				} else {
					m.runStep(writer)
				}
			}
		})
	}
}

func encodeRecord(value int) string {
	if value == 0 {
		return strings.Repeat("\x00", recordSize)
	}
	return strings.Repeat(fmt.Sprintf("%08d", value), recordSize/8)
}

func newSaveModel(t *testing.T, w workspace, seed uint64) *saveModel {
	m := &saveModel{
		t: t, w: w, root: startAgent(t), random: rand.New(rand.NewPCG(seed, 0)),
		lastValue: firstRecordValue - 1, frameValue: 1, mustBeAppended: map[int]bool{}, modes: map[string]os.FileMode{},
	}
	var source strings.Builder
	for value := range lastRecordValue {
		source.WriteString(encodeRecord(value))
	}
	w.a.writeFile(t, sourceName, source.String())
	w.a.writeFile(t, tableName, strings.Repeat(encodeRecord(1), tableRecordCount))
	w.a.writeFile(t, frameName, strings.Repeat(encodeRecord(1), frameRecordCount))
	w.a.writeFile(t, appendedName, "")
	for index := range m.records {
		m.records[index].values = []int{1}
	}
	m.root.makeCall("load")
	for _, mount := range slices.Repeat([]directory{w.a, w.b}, writersPerMount) {
		writer := &modelWriter{mount: mount}
		m.startWriter(writer)
		m.writers = append(m.writers, writer)
	}
	return m
}

func (m *saveModel) startWriter(writer *modelWriter) {
	writer.agent, writer.opens = m.root.forkChild(), map[string]*modelOpen{}
	writer.source = writer.makeCall("open", writer.mount.getPath(sourceName), os.O_RDONLY)
}

func (m *saveModel) logStep(writer *modelWriter, description ...any) {
	index := slices.Index(m.writers, writer)
	m.steps = append(m.steps, fmt.Sprint("writer ", index, " on mount ", index%2, ": ", description))
}

// callOpen makes a call on the writer's descriptor of name. After a permitted failure it closes that, and reports false.
func (m *saveModel) callOpen(writer *modelWriter, name, call string, arguments ...any) (result int, isSuccess bool) {
	open := writer.opens[name]
	result = writer.tryCall(append([]any{call, open.descriptor}, arguments...)...)
	m.logStep(writer, name, call, arguments, "=", result)
	if result < 0 {
		require.True(m.t, open.mayFail && syscall.Errno(-result) != syscall.EBADMSG, "%s of %s: %v", call, name, syscall.Errno(-result))
		m.allowFailures(writer.mount, name)
		if call != "close_mapped" {
			m.logStep(writer, name, "close after a failure =", writer.tryCall("close_mapped", open.descriptor))
		}
	}
	if result < 0 || call == "close_mapped" {
		delete(writer.opens, name)
	}
	return result, result >= 0
}

func (m *saveModel) tryCallOpen(writer *modelWriter, name, call string, arguments ...any) bool {
	_, isSuccess := m.callOpen(writer, name, call, arguments...)
	return isSuccess
}

func (m *saveModel) allowFailures(mount directory, name string) {
	for _, writer := range m.writers {
		if open := writer.opens[name]; open != nil && writer.mount == mount {
			open.mayFail = true
		}
	}
}

func (m *saveModel) hasOpen(mount directory, name string, predicate func(*modelOpen) bool) bool {
	return slices.ContainsFunc(m.writers, func(writer *modelWriter) bool {
		return (mount == "" || writer.mount == mount) && writer.opens[name] != nil && predicate(writer.opens[name])
	})
}

func (m *saveModel) openFile(writer *modelWriter, name string, flags int) *modelOpen {
	if writer.opens[name] == nil {
		m.logStep(writer, name, "open", flags)
		mayFail := m.hasOpen(writer.mount, name, func(open *modelOpen) bool { return open.mayFail })
		writer.opens[name] = &modelOpen{descriptor: writer.makeCall("open", writer.mount.getPath(name), flags), mayFail: mayFail}
	}
	return writer.opens[name]
}

func (m *saveModel) allocateValue() int {
	m.lastValue++
	return m.lastValue
}

func (m *saveModel) runStep(writer *modelWriter) {
	name := []string{tableName, tableName, tableName, appendedName, frameName}[m.random.IntN(5)]
	switch choice := m.random.IntN(25); {
	case choice == 0:
		m.killWriter(writer)
		m.checkFiles(tableName, appendedName, frameName)
	case choice == 1:
		m.modes[name] = 0o600 | os.FileMode(m.random.IntN(0o100))
		m.logStep(writer, name, "chmod", m.modes[name])
		require.NoError(m.t, os.Chmod(writer.mount.getPath(name), m.modes[name]))
	case choice <= 4 && name != tableName:
		m.useFileWithoutWriting(writer, name)
	case name == tableName:
		m.changeTable(writer)
	case name == appendedName:
		m.changeAppended(writer)
	default:
		m.changeFrame(writer)
	}
	m.checkFiles(name)
}

func (m *saveModel) killWriter(writer *modelWriter) {
	m.logStep(writer, "kill")
	killAgents(writer.agent)
	if writer.opens[tableName] != nil {
		m.allowFailures(writer.mount, tableName)
	}
	if open := writer.opens[appendedName]; open != nil && !m.hasOpen(writer.mount, appendedName, func(other *modelOpen) bool { return other != open }) {
		m.confirmAppends(open)
	}
	m.startWriter(writer)
}

// useFileWithoutWriting must neither publish nor undo another process's changes.
func (m *saveModel) useFileWithoutWriting(writer *modelWriter, name string) {
	if writer.opens[name] != nil {
		return
	}
	flags := []int{os.O_RDONLY, os.O_WRONLY | os.O_APPEND, os.O_RDWR}[m.random.IntN(3)]
	operation := []int{unix.LOCK_SH, unix.LOCK_EX}[m.random.IntN(2)]
	m.openFile(writer, name, flags)
	_ = m.tryCallOpen(writer, name, "flock", operation) && m.tryCallOpen(writer, name, "flock", unix.LOCK_UN) && m.tryCallOpen(writer, name, "close_mapped")
}

// writeRecord uses pwrite, copy_file_range or, if mayStore is set, a mapping.
func (m *saveModel) writeRecord(writer *modelWriter, name string, index, value int, mayStore bool) bool {
	switch choice := m.random.IntN(3); {
	case choice == 0 && mayStore:
		return m.tryCallOpen(writer, name, "store_record", index, value)
	case choice == 1:
		return m.tryCallOpen(writer, name, "copy_record", index, value, writer.source)
	default:
		return m.tryCallOpen(writer, name, "write_record", index, value)
	}
}

func (m *saveModel) changeTable(writer *modelWriter) {
	open := m.openFile(writer, tableName, os.O_RDWR)
	switch choice := m.random.IntN(20); {
	case open.lockedCount == 0:
		if m.lockRecords(writer, open) {
			m.writeLockedRecord(writer, open)
		}
	case choice < 4:
		m.writeLockedRecord(writer, open)
	case choice < 7:
		m.confirmRecords(open, m.tryCallOpen(writer, tableName, "fsync"))
	case choice < 10 && open.lockCommand == unix.F_SETLKW: // A close does not wait for the release of an OFD lock.
		m.confirmRecords(open, m.tryCallOpen(writer, tableName, "close_mapped"))
	case choice == 10:
		m.allowFailures(writer.mount, tableName)
		require.False(m.t, m.tryCallOpen(writer, tableName, "write_record", oversizedIndex, 1))
	default:
		m.unlockRecords(writer, open)
	}
}

func (m *saveModel) unlockRecords(writer *modelWriter, open *modelOpen) {
	m.confirmRecords(open, m.tryCallOpen(writer, tableName, "lock_records", open.lockCommand, unix.F_UNLCK, 0, 0))
	open.lockedCount = 0
}

// lockRecords locks one record or the whole file, after the unlocks of the holders in the way, and reads what it has locked.
func (m *saveModel) lockRecords(writer *modelWriter, open *modelOpen) bool {
	index, count, length := m.random.IntN(tableRecordCount), 1, 1
	if m.random.IntN(6) == 0 {
		index, count, length = 0, tableRecordCount, 0
	}
	for _, holder := range m.writers {
		if held := holder.opens[tableName]; held != nil && held.lockedCount > 0 && held.lockedIndex < index+count && index < held.lockedIndex+held.lockedCount {
			m.unlockRecords(holder, held)
		}
	}
	open.lockCommand = []int{unix.F_SETLKW, unix.F_OFD_SETLKW}[m.random.IntN(2)]
	if !m.tryCallOpen(writer, tableName, "lock_records", open.lockCommand, unix.F_WRLCK, index, length) {
		return false
	}
	open.lockedIndex, open.lockedCount, open.writtenPositions = index, count, map[int]int{}
	for offset, record := range m.records[index : index+count] {
		value, isSuccess := m.callOpen(writer, tableName, "read_record", index+offset)
		if !isSuccess {
			return false
		}
		require.Contains(m.t, record.values[record.oldestPosition:], value, "record %d under its lock", index+offset)
	}
	return true
}

// writeLockedRecord may first empty the end of a file that is locked whole.
func (m *saveModel) writeLockedRecord(writer *modelWriter, open *modelOpen) {
	addValue := func(index, value int) {
		open.writtenPositions[index] = len(m.records[index].values)
		m.records[index].values = append(m.records[index].values, value)
	}
	if keptCount := m.random.IntN(2 * tableRecordCount); open.lockedCount == tableRecordCount && keptCount < tableRecordCount {
		for index := keptCount; index < tableRecordCount; index++ {
			addValue(index, 0)
		}
		if !m.tryCallOpen(writer, tableName, "resize", keptCount) || !m.tryCallOpen(writer, tableName, "resize", tableRecordCount) {
			return
		}
	}
	index, value := open.lockedIndex+m.random.IntN(open.lockedCount), m.allocateValue()
	addValue(index, value)
	m.writeRecord(writer, tableName, index, value, !open.mayFail) // The failure of a page fault would be SIGBUS.
}

func (m *saveModel) confirmRecords(open *modelOpen, isSaved bool) {
	if !isSaved {
		return
	}
	for index, position := range open.writtenPositions {
		m.records[index].oldestPosition = max(m.records[index].oldestPosition, position)
	}
}

func (m *saveModel) changeAppended(writer *modelWriter) {
	open := m.openFile(writer, appendedName, os.O_APPEND|[]int{os.O_WRONLY, os.O_RDWR}[m.random.IntN(2)])
	if len(open.unconfirmed) == 0 || m.random.IntN(2) == 0 {
		value := m.allocateValue()
		open.unconfirmed, m.mustBeAppended[value] = append(open.unconfirmed, value), false
		m.tryCallOpen(writer, appendedName, "append_record", value)
	} else if m.tryCallOpen(writer, appendedName, []string{"fsync", "close_mapped"}[m.random.IntN(2)]) {
		m.confirmAppends(open)
	}
}

func (m *saveModel) confirmAppends(open *modelOpen) {
	for _, value := range open.unconfirmed {
		m.mustBeAppended[value] = true
	}
	open.unconfirmed = nil
}

// changeFrame continues the overwrite of the writer's mount by one record, or starts one.
func (m *saveModel) changeFrame(writer *modelWriter) {
	if index := slices.IndexFunc(m.writers, func(other *modelWriter) bool { return other.mount == writer.mount && other.opens[frameName] != nil }); index >= 0 {
		writer = m.writers[index]
	}
	open := m.openFile(writer, frameName, os.O_RDWR|os.O_TRUNC)
	if open.unconfirmed == nil {
		open.unconfirmed = []int{m.allocateValue()}
	}
	value, index := open.unconfirmed[0], len(open.unconfirmed)-1
	switch {
	case index > 0 && m.random.IntN(12) == 0:
		open.mayFail = true
		require.False(m.t, m.tryCallOpen(writer, frameName, "write_record", oversizedIndex, 1))
	case index < frameRecordCount:
		open.unconfirmed = append(open.unconfirmed, value)
		m.writeRecord(writer, frameName, index, value, false)
	case m.tryCallOpen(writer, frameName, "close_mapped"):
		m.frameValue = value
	}
}

// failUnlockByOutage leaves a failed save.
func (m *saveModel) failUnlockByOutage(writer *modelWriter) {
	for open := writer.opens[tableName]; open == nil || open.lockedCount == 0; open = writer.opens[tableName] {
		m.lockRecords(writer, m.openFile(writer, tableName, os.O_RDWR))
	}
	m.writeLockedRecord(writer, writer.opens[tableName])
	m.allowFailures(writer.mount, tableName)
	m.logStep(writer, "outage")
	require.NoError(m.t, m.w.cluster.Partition(m.t.Context(), "lon", devcluster.Others))
	if open := writer.opens[tableName]; open != nil {
		m.unlockRecords(writer, open)
	}
	require.NoError(m.t, m.w.cluster.Heal(m.t.Context()))
	for _, mount := range []directory{m.w.a, m.w.b} { // Until a mount knows that the outage has ended, its unlocks fail at once.
		harness.WaitUntil(m.t, func() error {
			return errors.Join(os.WriteFile(mount.getPath("probe"), []byte(generateContent(100_000)), 0o644), os.Rename(mount.getPath("probe"), mount.getPath("probed")))
		})
	}
	harness.WaitUntil(m.t, func() error { return mountcontrol.Sync(m.t.Context(), string(m.w.remote)) })
	m.checkFiles(tableName, appendedName, frameName)
}

// readRecords returns the values of a file at the other site.
func (m *saveModel) readRecords(name string) (values []int) {
	content, err := os.ReadFile(m.w.remote.getPath(name))
	require.NoError(m.t, err)
	for record := range slices.Chunk(content, recordSize) {
		value, _ := strconv.Atoi(string(record[:min(8, len(record))]))
		require.True(m.t, string(record) == encodeRecord(value), "record %d of %s has bytes that nobody wrote: %.16q", len(values), name, record)
		values = append(values, value)
	}
	return values
}

func (m *saveModel) checkFiles(names ...string) {
	m.w.remote.syncSite(m.t)
	for _, name := range names {
		if mode, isChanged := m.modes[name]; isChanged {
			info, err := os.Stat(m.w.remote.getPath(name))
			require.NoError(m.t, err)
			require.Equal(m.t, mode, info.Mode(), "mode of %s", name)
		}
		switch values := m.readRecords(name); name {
		case tableName:
			m.checkTable(values)
		case appendedName:
			m.checkAppended(values)
		default:
			require.Equal(m.t, slices.Repeat([]int{m.frameValue}, frameRecordCount), values, "the frame")
		}
	}
}

func (m *saveModel) checkTable(values []int) {
	require.Len(m.t, values, tableRecordCount)
	for index, value := range values {
		record := &m.records[index]
		allowed := record.values[record.oldestPosition:]
		require.Contains(m.t, allowed, value, "record %d of the table", index)
		record.oldestPosition += slices.Index(allowed, value)
	}
}

func (m *saveModel) checkAppended(values []int) {
	require.True(m.t, slices.Equal(m.appended, values[:min(len(values), len(m.appended))]), "the appended file changed from %v to %v", m.appended, values)
	m.appended = values
	for index, value := range values {
		require.Contains(m.t, m.mustBeAppended, value, "nobody appended record %d of %v", index, values)
		require.Equal(m.t, index, slices.Index(values, value), "%d was appended twice: %v", value, values)
	}
	for value, isConfirmed := range m.mustBeAppended {
		require.True(m.t, !isConfirmed || slices.Contains(values, value), "the confirmed append %d is not in %v", value, values)
	}
}
