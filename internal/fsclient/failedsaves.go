package fsclient

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/content"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	failedSaveFormatVersion = 1
	recordFileName          = "record"
	dataFileName            = "data"
)

// FailedSave describes a commit that failed.
type FailedSave struct {
	ID    string    `json:"id"`
	Path  string    `json:"path"`
	Error string    `json:"error"`
	Time  time.Time `json:"time"`
	Size  uint64    `json:"size"`
	// DataPath is the file that has the unsaved bytes. It is empty if they could not be kept.
	DataPath string `json:"data_path,omitempty"`
}

// failedSaveStore keeps each failed save in a directory of its own. The record is
// written after the data, so a directory without one is incomplete. A store that
// was not loaded keeps nothing.
type failedSaveStore struct {
	directory  string
	retryMutex sync.Mutex // Serializes retries, so that none is applied twice.

	mutex   sync.Mutex
	records map[string]*pb.PendingSave // By ID. The records are immutable.
	// blockedLinks has the IDs of the records with BlocksRename.
	blockedLinks map[Link][]string
}

func (s *failedSaveStore) loadRecords(directory string) error {
	s.directory, s.records, s.blockedLinks = directory, map[string]*pb.PendingSave{}, map[Link][]string{}
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if err := s.loadRecord(entry.Name()); err != nil {
			return fmt.Errorf("load failed save %q: %w", filepath.Join(directory, entry.Name()), err)
		}
	}
	return nil
}

func (s *failedSaveStore) loadRecord(id string) error {
	encoded, err := os.ReadFile(filepath.Join(s.directory, id, recordFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return s.removeRecord(id)
	}
	if err != nil {
		return err
	}
	record := &pb.PendingSave{}
	if err := proto.Unmarshal(encoded, record); err != nil {
		record = &pb.PendingSave{Error: core.EncodeError(fmt.Errorf("the record beside %q is corrupt: %w", s.getDataPath(id), err))}
	}
	if err := core.CheckFormatVersion("the record", record.GetFormatVersion(), failedSaveFormatVersion); err != nil {
		return err
	}
	s.indexRecord(id, record)
	return nil
}

func (s *failedSaveStore) getDataPath(id string) string {
	return filepath.Join(s.directory, id, dataFileName)
}

func (s *failedSaveStore) indexRecord(id string, record *pb.PendingSave) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.records[id] = record
	if link := decodeLink(record.GetLink()); record.GetBlocksRename() {
		s.blockedLinks[link] = append(s.blockedLinks[link], id)
	}
}

// addRecord lists a failure and returns its ID. If it can keep the bytes of buffer, it
// removes the failed save previousID, which they supersede.
func (s *failedSaveStore) addRecord(ctx context.Context, record *pb.PendingSave, buffer *content.Buffer, previousID string) string {
	if s.directory == "" {
		return ""
	}
	slog.Error("save failed", "path", string(record.GetPath()), "error", core.DecodeError(record.GetError()))
	id := fmt.Sprintf("%016x", core.NewVersionID())
	record.FormatVersion = failedSaveFormatVersion
	err := s.writeData(ctx, id, record.GetCommit(), buffer)
	if err != nil {
		record.Commit = nil
	}
	if err = errors.Join(err, s.writeRecord(id, record)); err == nil && previousID != "" && record.GetCommit() != nil {
		err = s.removeRecord(previousID)
	}
	if err != nil {
		slog.Error("cannot keep a failed save", "path", string(record.GetPath()), "error", err)
	}
	s.indexRecord(id, record)
	return id
}

// writeData exports buffer, and describes the result in commit.
func (s *failedSaveStore) writeData(ctx context.Context, id string, commit *pb.CommitFile, buffer *content.Buffer) error {
	if err := os.MkdirAll(filepath.Join(s.directory, id), 0o700); err != nil || commit == nil {
		return err
	}
	file, err := renameio.NewPendingFile(s.getDataPath(id), renameio.WithTempDir(filepath.Join(s.directory, id)))
	if err != nil {
		return err
	}
	version, err := buffer.Export(ctx, file)
	if err != nil {
		return errors.Join(err, file.Cleanup())
	}
	commit.Version.Size, commit.Version.Chunks = version.GetSize(), version.GetChunks()
	return file.CloseAtomicallyReplace()
}

func (s *failedSaveStore) writeRecord(id string, record *pb.PendingSave) error {
	encoded, err := proto.Marshal(record)
	if err != nil {
		return err
	}
	directory := filepath.Join(s.directory, id)
	return renameio.WriteFile(filepath.Join(directory, recordFileName), encoded, 0o600, renameio.WithTempDir(directory))
}

// updateRecord applies change to a record, if it still exists.
func (s *failedSaveStore) updateRecord(id string, change func(*pb.PendingSave)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records[id] == nil {
		return nil
	}
	s.records[id] = proto.CloneOf(s.records[id])
	change(s.records[id])
	return s.writeRecord(id, s.records[id])
}

func (s *failedSaveStore) getRecord(id string) (*pb.PendingSave, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.records[id] == nil {
		return nil, core.Errorf(core.KindNotFound, "no failed save has the ID %q", id)
	}
	return s.records[id], nil
}

func (s *failedSaveStore) removeRecord(id string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	link := decodeLink(s.records[id].GetLink())
	delete(s.records, id)
	if s.blockedLinks[link] = slices.DeleteFunc(s.blockedLinks[link], func(other string) bool { return other == id }); len(s.blockedLinks[link]) == 0 {
		delete(s.blockedLinks, link)
	}
	return os.RemoveAll(filepath.Join(s.directory, id))
}

// supersedeRecords records that link was saved or removed, so that its failed saves stop
// blocking a rename. They stay listed, except the one with the optional replacedID.
func (s *failedSaveStore) supersedeRecords(replacedID string, link Link) {
	var err error
	if replacedID != "" {
		err = s.removeRecord(replacedID)
	}
	s.mutex.Lock()
	ids := s.blockedLinks[link]
	delete(s.blockedLinks, link)
	s.mutex.Unlock()
	for _, id := range ids {
		err = errors.Join(err, s.updateRecord(id, func(record *pb.PendingSave) { record.BlocksRename = false }))
	}
	if err != nil {
		slog.Warn("cannot update a failed save", "name", link.Name, "error", err)
	}
}

// checkRename fails if the last save of link failed. Renderers ignore the error
// of close, and would otherwise publish the previous content under the final name.
func (s *failedSaveStore) checkRename(link Link) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ids := s.blockedLinks[link]
	if len(ids) == 0 {
		return nil
	}
	record := s.records[ids[len(ids)-1]]
	return core.Errorf(core.KindConflict, "the last save of %q failed: %s", record.GetPath(), record.GetError().GetMessage())
}

// ListFailedSaves returns the failed saves in the cache directory, oldest first.
func (c *Client) ListFailedSaves() []FailedSave {
	store := &c.failedSaves
	store.mutex.Lock()
	defer store.mutex.Unlock()
	failures := make([]FailedSave, 0, len(store.records))
	for id, record := range store.records {
		failure := FailedSave{ID: id, Path: string(record.GetPath()), Error: string(record.GetError().GetMessage()), Time: time.Unix(0, record.GetTime())}
		if commit := record.GetCommit(); commit != nil {
			failure.Size, failure.DataPath = commit.GetVersion().GetSize(), store.getDataPath(id)
		}
		failures = append(failures, failure)
	}
	slices.SortFunc(failures, func(a, b FailedSave) int { return a.Time.Compare(b.Time) })
	return failures
}

// DiscardFailedSave deletes a failed save and its bytes.
func (c *Client) DiscardFailedSave(id string) error {
	if _, err := c.failedSaves.getRecord(id); err != nil {
		return err
	}
	return c.failedSaves.removeRecord(id)
}
