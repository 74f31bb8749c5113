package console

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"
)

// AddJSONFlag adds --json, which PrintReport and IsJSONRequested read.
func AddJSONFlag(command *cobra.Command) {
	command.PersistentFlags().Bool("json", false, "print JSON")
}

// IsJSONRequested reports whether --json is set.
func IsJSONRequested(command *cobra.Command) bool {
	requested, _ := command.Flags().GetBool("json")
	return requested
}

// PrintReport prints report as one line of JSON if --json is set. Otherwise it
// calls printText with a writer that aligns tab-separated columns.
func PrintReport(command *cobra.Command, report any, printText func(io.Writer)) error {
	if IsJSONRequested(command) {
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// PrintCheckReport is PrintReport that gives exit code 1 if hasFailed.
func PrintCheckReport(command *cobra.Command, report any, hasFailed bool, printText func(io.Writer)) error {
	if err := PrintReport(command, report, printText); err != nil || !hasFailed {
		return err
	}
	return ExitCodeError(ExitFailure)
}

// EscapeText makes untrusted text, such as a file name, safe for a terminal:
// control characters and invalid UTF-8 become Go escape sequences.
func EscapeText(text string) string {
	var escaped strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		switch {
		case character == utf8.RuneError && size == 1:
			fmt.Fprintf(&escaped, `\x%02x`, text[0])
		case strconv.IsGraphic(character):
			escaped.WriteRune(character)
		default:
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
		text = text[size:]
	}
	return escaped.String()
}
