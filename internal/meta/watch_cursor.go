package meta

import (
	"strconv"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
)

// A cursor is this format version followed by the elements of a vector, separated by dots.
const cursorFormat = "v1"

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
