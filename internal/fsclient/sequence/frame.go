// Package sequence recognizes frame sequences, and predicts the files that a
// reader of a sequence or of a directory opens next.
package sequence

import (
	"fmt"
	"regexp"
	"strconv"
)

// framePattern selects the last number that is not part of the extension, as in "a.0001.jp2".
var framePattern = regexp.MustCompile(`(?s)^(.*?)([0-9]{1,9})([^0-9]*(?:\.[A-Za-z][A-Za-z0-9]*)?)$`)

// Frame is a file name that contains a frame number.
type Frame struct {
	Prefix, Suffix string
	Number         int
	DigitCount     int
}

// ParseFrame splits name at its frame number. It returns false if there is none.
func ParseFrame(name string) (Frame, bool) {
	match := framePattern.FindStringSubmatch(name)
	if match == nil {
		return Frame{}, false
	}
	number, err := strconv.Atoi(match[2])
	return Frame{Prefix: match[1], Suffix: match[3], Number: number, DigitCount: len(match[2])}, err == nil
}

// FormatName returns the name of another frame of the same sequence.
func (f Frame) FormatName(number int) string {
	return fmt.Sprintf("%s%0*d%s", f.Prefix, f.DigitCount, number, f.Suffix)
}

// GetPattern returns a string that the frames of one sequence share, or "" if name has no frame number.
func GetPattern(name string) string {
	frame, ok := ParseFrame(name)
	if !ok {
		return ""
	}
	return frame.Prefix + "/" + frame.Suffix
}
