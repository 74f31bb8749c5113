package cli

import (
	"io"
	"os"
	"sync/atomic"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// progress is one status line on standard error. It prints nothing unless that
// is a terminal. Its methods are safe for concurrent use.
type progress struct {
	container *mpb.Progress
	bar       *mpb.Bar
	detail    atomic.Value
}

// startProgress shows label and the elapsed time until stop is called.
func startProgress(command *cobra.Command, label string) *progress {
	output := command.ErrOrStderr()
	if !isTerminal(output) {
		output = nil
	}
	p := &progress{container: mpb.New(mpb.WithOutput(output), mpb.WithWidth(30))}
	p.detail.Store("")
	p.bar = p.container.AddBar(0,
		mpb.BarFillerMiddleware(fillIfTotalIsKnown),
		mpb.PrependDecorators(decor.Name(escapeText(label))),
		mpb.AppendDecorators(
			decor.Any(func(decor.Statistics) string { return escapeText(p.detail.Load().(string)) }),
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

// setCompleted shows detail, and a bar for completed out of total. A total of zero means unknown.
func (p *progress) setCompleted(completed, total int64, detail string) {
	p.detail.Store(detail)
	p.bar.SetTotal(total, false)
	p.bar.SetCurrent(completed)
}

// stop erases the line. Call it before printing anything else; more calls do nothing.
func (p *progress) stop() {
	p.bar.Abort(true)
	p.container.Wait()
}

func isTerminal(writer io.Writer) bool {
	file, ok := writer.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
