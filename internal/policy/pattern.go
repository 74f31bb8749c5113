package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// Limits of a policy, besides core.MaxPolicySize.
const (
	// MaxValueLength is the length in bytes of one glob or other value.
	MaxValueLength = 4096
	// MaxPatternDepth is the number of path segments of one glob.
	MaxPatternDepth = 32
	// MaxPatternCount is the number of globs in a policy, after brace expansion.
	MaxPatternCount = 20000
	// maxExpandedSize is the length in bytes of all globs of a new policy, after alias and brace expansion.
	maxExpandedSize = 4 << 20
)

var errTooManyPatterns = fmt.Errorf("the policy has more than %d patterns after brace expansion", MaxPatternCount)

// parseGlob returns the path segments of each brace alternative of glob. It
// fails if there are more than maxCount alternatives.
func parseGlob(glob string, maxCount int) ([][]string, error) {
	if !doublestar.ValidatePattern(glob) {
		return nil, fmt.Errorf("pattern %q has an unbalanced bracket, brace or escape", glob)
	}
	alternatives := ExpandBraces(glob, maxCount)
	if alternatives == nil {
		return nil, errTooManyPatterns
	}
	var patterns [][]string
	for _, alternative := range alternatives {
		segments, err := splitPattern(alternative)
		if err != nil {
			return nil, fmt.Errorf("pattern %q %w", glob, err)
		}
		patterns = append(patterns, segments)
	}
	return patterns, nil
}

// ExpandBraces returns the brace alternatives of a valid glob, or nil if there are more than maxCount.
// Matching a glob that has braces can take exponential time.
func ExpandBraces(glob string, maxCount int) (expanded []string) {
	for pending := []string{glob}; len(pending) > 0; {
		if len(expanded)+len(pending) > maxCount {
			return nil
		}
		next := pending[0]
		alternatives := expandFirstBrace(next)
		pending = append(pending[1:], alternatives...)
		if alternatives == nil {
			expanded = append(expanded, next)
		}
	}
	return expanded
}

// expandFirstBrace returns a glob for each alternative of the first brace group
// of a valid glob, or nil if it has none. Alternatives may contain slashes, so
// they are expanded before a glob is split into segments.
func expandFirstBrace(glob string) []string {
	var separators []int // Indexes of the group's opening brace and top-level commas.
	depth, inClass := 0, false
	for index := 0; index < len(glob); index++ {
		switch character := glob[index]; {
		case character == '\\':
			index++
		case inClass || character == '[':
			inClass = character != ']'
		case character == '{' && depth == 0, character == ',' && depth == 1:
			separators, depth = append(separators, index), 1
		case character == '{':
			depth++
		case character == '}' && depth > 1:
			depth--
		case character == '}' && depth == 1:
			var alternatives []string
			for position, end := range append(separators[1:], index) {
				alternatives = append(alternatives, glob[:separators[0]]+glob[separators[position]+1:end]+glob[index+1:])
			}
			return alternatives
		}
	}
	return nil
}

func splitPattern(pattern string) ([]string, error) {
	if !strings.HasPrefix(pattern, "/") && !strings.HasPrefix(pattern+"/", recursiveSegment+"/") {
		return nil, errors.New(`must start with "/" (the root of the file system) or "**/"`)
	}
	if strings.HasSuffix(pattern, "/") {
		return nil, errors.New(`ends with "/"; end it with "/**" to match a directory tree`)
	}
	segments := strings.FieldsFunc(pattern, func(character rune) bool { return character == '/' })
	if len(segments) > MaxPatternDepth {
		return nil, fmt.Errorf("has %d segments, the limit is %d", len(segments), MaxPatternDepth)
	}
	for _, segment := range segments {
		if segment == "." || segment == ".." || !doublestar.ValidatePattern(segment) {
			return nil, fmt.Errorf("has the segment %q, which matches no name", segment)
		}
	}
	return slices.CompactFunc(segments, func(left, right string) bool { return left == recursiveSegment && right == left }), nil
}

// canOverlap reports whether a path can match both patterns, each of which ends
// in "**". A true result is conservative where two wildcard segments meet.
func canOverlap(left, right []string) bool {
	for index := 0; left[index] != recursiveSegment && right[index] != recursiveSegment; index++ {
		if !canSegmentsOverlap(left[index], right[index]) {
			return false
		}
	}
	// One pattern's "**" absorbs the rest of the other, whose final "**" then absorbs the rest of the first.
	return true
}

func canSegmentsOverlap(left, right string) bool {
	switch isLeftLiteral, isRightLiteral := isLiteral(left), isLiteral(right); {
	case isLeftLiteral && isRightLiteral:
		return left == right
	case isLeftLiteral:
		return doublestar.MatchUnvalidated(right, left)
	case isRightLiteral:
		return doublestar.MatchUnvalidated(left, right)
	}
	leftPrefix, leftSuffix := getAffixes(left)
	rightPrefix, rightSuffix := getAffixes(right)
	return (strings.HasPrefix(leftPrefix, rightPrefix) || strings.HasPrefix(rightPrefix, leftPrefix)) &&
		(strings.HasSuffix(leftSuffix, rightSuffix) || strings.HasSuffix(rightSuffix, leftSuffix))
}
