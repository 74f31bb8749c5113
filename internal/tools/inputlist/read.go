// Package inputlist is the client of locate and of a prefetch of several paths.
package inputlist

import (
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/placement/inputs"
)

// ReadPaths returns the paths of a list. One that ends with NUL is taken exactly. The rest of the list has a path per
// line, without surrounding white space and double quotes. Blank lines and those that begin with "# " are skipped.
func ReadPaths(list io.Reader) ([]string, error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(list, unicode.BOMOverride(transform.Nop)), inputs.MaxListSize+1))
	if err != nil {
		return nil, err
	}
	var paths []string
	text := string(content)
	linesStart := strings.LastIndexByte(text, 0) + 1
	if entryCount := strings.Count(text, "\x00") + strings.Count(text[linesStart:], "\n"); len(text) > inputs.MaxListSize || entryCount > 2*inputs.MaxPathCount {
		return nil, core.Errorf(core.KindInvalid, "the list exceeds %d bytes or %d paths", inputs.MaxListSize, inputs.MaxPathCount)
	}
	for exactPath := range strings.FieldsFuncSeq(text[:linesStart], func(character rune) bool { return character == 0 }) {
		paths = append(paths, exactPath)
	}
	for line := range strings.FieldsFuncSeq(text[linesStart:], func(character rune) bool { return character == '\n' || character == '\r' }) {
		line = strings.TrimSpace(line)
		if len(line) > 2 && line[0] == '"' && line[len(line)-1] == '"' {
			paths = append(paths, line[1:len(line)-1])
		} else if line != "" && !strings.HasPrefix(line+" ", "# ") {
			paths = append(paths, line)
		}
	}
	return paths, nil
}
