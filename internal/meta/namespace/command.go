package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Command is a pb.Command after the work that needs no state, which many goroutines can do ahead of the Machine.
type Command struct {
	*pb.Command
	imports []importedRecord
}

// importedRecord is an unpacked record with its stored form, or the reason why it has none.
type importedRecord struct {
	*pb.Record
	value []byte
	err   error
	// creation is nil unless Precompute has set it.
	creation *precomputedCreation
}

// PrepareCommand unpacks and hashes the records of an import. It does not modify command.
func PrepareCommand(command *pb.Command) *Command {
	packed := command.GetImport().GetRecords()
	prepared := &Command{Command: command, imports: make([]importedRecord, len(packed))}
	for index := range packed {
		imported := &prepared.imports[index]
		imported.Record, imported.err = core.UnpackRecord(packed[index])
		if imported.err == nil {
			imported.value, imported.err = encodeRecord(imported.Record, command.GetTime(), false)
		}
	}
	return prepared
}

// ListReadKeys predicts the keys that the Machine will read for c and is unlikely to have cached.
// Each is a search of every level of the database, and may wait for the disk. A wrong prediction costs only time.
func (c *Command) ListReadKeys() [][]byte {
	var keys keyList
	if mutation := c.GetMutation(); mutation != nil {
		keys.addMutation(mutation)
	}
	knownInodes := map[uint64]bool{}
	for _, imported := range c.imports {
		if effects := imported.GetEffects(); len(effects) < minPreloadCount {
			keys.addEffects(effects, knownInodes)
		}
	}
	return keys
}

// GetReferencedKey returns the key that the Machine is likely to read once it has read key and value, or nil.
func GetReferencedKey(key, value []byte) []byte {
	if table(key[0]) != tableEntry || len(value) <= numberSize {
		return nil
	}
	id, _ := decodeEntry(value)
	return tableInode.makeKey(id)
}

type keyList [][]byte

func (l *keyList) addKeys(keys ...[]byte) { *l = append(*l, keys...) }

func (l *keyList) addLinks(links ...*pb.Link) {
	for _, link := range links {
		if link != nil {
			l.addKeys(makeEntryKey(link))
		}
	}
}

func (l *keyList) addMutation(mutation *pb.Mutation) {
	if id := mutation.GetRequestId(); id.GetLease() != 0 {
		l.addKeys(tableRequest.makeKey(id.Lease, id.Sequence))
	}
	commit, rename := mutation.GetCommitFile(), mutation.GetRenameEntry()
	l.addLinks(commit.GetLink(), rename.GetSource(), rename.GetDestination(), mutation.GetRemoveEntry().GetLink(),
		mutation.GetCreateInode().GetLink(), mutation.GetLinkEntry().GetLink(), mutation.GetReserveName().GetLink())
	if id := max(commit.GetInode(), mutation.GetSetAttributes().GetInode()); id != 0 {
		l.addKeys(tableInode.makeKey(id))
	}
	if commit.GetSaveId() != nil {
		l.addKeys(makeSaveOutcomeKey(commit.SaveId))
	}
	for _, id := range commit.GetAcknowledgedSaves()[:min(len(commit.GetAcknowledgedSaves()), core.MaxQueryCount)] {
		l.addKeys(makeSaveOutcomeKey(id))
	}
	for _, chunk := range commit.GetVersion().GetChunks() {
		if chunk.GetNew() {
			l.addKeys(makeChunkKey(chunk.Id), makeSubjectKey(makeChunkSubject(chunk.Id, everyLocation)))
		}
	}
}

// addEffects leaves out knownInodes, to which it adds the inodes that effects create or change.
func (l *keyList) addEffects(effects []*pb.Effect, knownInodes map[uint64]bool) {
	for _, effect := range effects {
		id := effect.GetInode()
		if id == 0 || knownInodes[id] {
			continue
		}
		knownInodes[id] = true
		if link := effect.GetRemoveLink(); link != nil {
			l.addLinks(link) // GetReferencedKey finds the inode.
		} else if effect.GetCreate() == nil {
			l.addKeys(tableInode.makeKey(id))
		}
	}
}
