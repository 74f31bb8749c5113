package inputs

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
)

// tokenPattern matches a number's placeholder. The groups are the widths of `%04d` and `$F4`, and the texture tile's forms.
var tokenPattern = regexp.MustCompile(`#+|@+|%(\d{0,2})d|\$F(\d?)|((?i:<UDIM>|%\(UDIM\)d))`)

const udimDigitCount = 4

// pattern is a file name with placeholders: literals[0], numbers[0], literals[1], and so on.
type pattern struct {
	literals []string
	numbers  []numberFormat
}

type numberFormat struct {
	minDigitCount int
	isUDIM        bool
}

// IsPattern reports whether name has a placeholder for a frame or tile number.
func IsPattern(name string) bool { return tokenPattern.MatchString(name) }

func parsePattern(name string) (p pattern) {
	p.literals = tokenPattern.Split(name, -1)
	for _, match := range tokenPattern.FindAllStringSubmatch(name, -1) {
		width, _ := strconv.Atoi(cmp.Or(match[1], match[2])) // Zero if the token has none.
		if strings.ContainsAny(match[0], "#@") {
			width = len(match[0])
		}
		p.numbers = append(p.numbers, numberFormat{minDigitCount: max(width, 1), isUDIM: match[3] != ""})
	}
	return p
}

// matchesName gives each number all of the digits at its position. A frame number may be negative, and its sign counts toward its width.
func (p pattern) matchesName(name string) bool {
	for index, format := range p.numbers {
		number, hasLiteral := strings.CutPrefix(name, p.literals[index])
		digits := strings.TrimPrefix(number, "-")
		name = strings.TrimLeft(digits, "0123456789")
		width := len(number) - len(name)
		if !hasLiteral || name == digits || width < format.minDigitCount || format.isUDIM && (width != udimDigitCount || number[0] < '1') {
			return false
		}
	}
	return name == p.literals[len(p.numbers)]
}
