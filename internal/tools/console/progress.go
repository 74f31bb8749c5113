package console

import (
	"io"
	"os"
	"sync/atomic"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// Progress is one status line on standard error. It prints nothing unless that
// is a terminal. Its methods are safe for concurrent use.
type Progress struct {
	container *mpb.Progress
	bar       *mpb.Bar
	detail    atomic.Value
}

// StartProgress shows label and the elapsed time until Stop is called.
func StartProgress(command *cobra.Command, label string) *Progress {
	output := command.ErrOrStderr()
	if !IsTerminal(output) {
		output = nil
	}
	p := &Progress{container: mpb.New(mpb.WithOutput(output), mpb.WithWidth(30))}
	p.detail.Store("")
	p.bar = p.container.AddBar(0,
		mpb.BarFillerMiddleware(fillIfTotalIsKnown),
		mpb.PrependDecorators(decor.Name(EscapeText(label))),
		mpb.AppendDecorators(
			decor.Any(func(decor.Statistics) string { return EscapeText(p.detail.Load().(string)) }),
			decor.Elapsed(decor.ET_STYLE_GO, decor.WC{C: decor.DextraSpace}),
		),
	)
	return p
}

func fillIfTotalIsKnown(filler mpb.BarFiller) mpb.BarFiller {
	return mpb.BarFillerFunc(func(writer io.Writer, statistics decor.Statistics) error {
		if statistics.Total <= 0 {
			return nil
		}
		return filler.Fill(writer, statistics)
	})
}

// SetCompleted shows detail, and a bar for completed out of total. A total of zero means unknown.
func (p *Progress) SetCompleted(completed, total int64, detail string) {
	p.detail.Store(detail)
	p.bar.SetTotal(total, false)
	p.bar.SetCurrent(completed)
}

// Stop erases the line. Call it before printing anything else; more calls do nothing.
func (p *Progress) Stop() {
	p.bar.Abort(true)
	p.container.Wait()
}

// IsTerminal reports whether writer is a terminal.
func IsTerminal(writer io.Writer) bool {
	file, ok := writer.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
