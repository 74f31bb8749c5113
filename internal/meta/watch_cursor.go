package meta

import (
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A cursor is this format version followed by the elements of a vector, separated by dots. From cluster version 4 it
// ends with a digest of the records at those positions, because a recovered site reuses the positions of those that it lost.
const (
	cursorFormat          = "v1"
	cursorDigestSeparator = "_"
)

// watchPosition covers the records whose events a watcher has emitted.
type watchPosition struct {
	vector core.Vector
	digest string // Empty below cluster version 4.
	hashes [core.MaxSiteID + 1][]byte
}

func (p *watchPosition) String() string {
	if p.digest == "" {
		return formatCursor(p.vector)
	}
	return formatCursor(p.vector) + cursorDigestSeparator + p.digest
}

func parseWatchPosition(cursor string) (position watchPosition, err error) {
	cursor, position.digest, _ = strings.Cut(cursor, cursorDigestSeparator)
	position.vector, err = parseCursor(cursor)
	return position, err
}

func (p *watchPosition) computeDigest() string {
	digest := xxhash.New()
	for _, hash := range p.hashes[:len(p.vector)] {
		_, _ = digest.Write(hash) // It never fails.
	}
	return strconv.FormatUint(digest.Sum64(), 16)
}

// verifyRecords fails with core.KindCursorExpired unless the streams in view pass through p.
func (p *watchPosition) verifyRecords(view *namespace.View) error {
	expiredError := core.Errorf(core.KindCursorExpired, "this site does not have the changes before cursor %s, as after a recovery", p)
	for site, position := range p.vector {
		hash, err := view.GetRecordHash(core.SiteID(site), position)
		if core.IsNotFound(err) {
			return expiredError
		} else if err != nil {
			return err
		}
		p.hashes[site] = hash
	}
	digest := p.computeDigest()
	if p.digest != "" && p.digest != digest {
		return expiredError
	}
	version, err := view.GetClusterVersion()
	if version >= core.ClusterVersion4 {
		p.digest = digest
	}
	return err
}

func (p *watchPosition) addRecord(record *pb.Record) {
	site := core.SiteID(record.GetSite())
	p.vector, p.hashes[site] = p.vector.With(site, record.GetPosition()), record.GetHash()
	if p.digest != "" {
		p.digest = p.computeDigest()
	}
}

func formatCursor(vector core.Vector) string {
	cursor := []byte(cursorFormat)
	for _, position := range vector {
		cursor = strconv.AppendUint(append(cursor, '.'), position, 10)
	}
	return string(cursor)
}

func parseCursor(cursor string) (core.Vector, error) {
	fields := strings.SplitN(cursor, ".", int(core.MaxSiteID)+2)
	vector := make(core.Vector, len(fields)-1)
	isValid := fields[0] == cursorFormat
	for site, field := range fields[1:] {
		position, err := strconv.ParseUint(field, 10, 64)
		vector[site], isValid = position, isValid && err == nil
	}
	if !isValid {
		return nil, core.Errorf(core.KindInvalid, "invalid watch cursor %.80q", cursor)
	}
	return vector, nil
}
