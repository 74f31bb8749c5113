package operations

import (
	"context"
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

const phoneWidth, phoneHeight = 390, 700

// browserTab is a page that is open in a headless Chromium.
type browserTab struct{ ctx context.Context }

// openInChromium opens address at the size of a phone. The browser resolves only loopback addresses.
func openInChromium(t *testing.T, address string) browserTab {
	t.Helper()
	harness.RequirePrograms(t, "chromium")
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath("chromium"), chromedp.WSURLReadTimeout(harness.WaitTimeout), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"))...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(phoneWidth, phoneHeight), chromedp.Navigate(address)))
	return browserTab{ctx}
}

func (b browserTab) evaluateScript(t *testing.T, script string) any {
	t.Helper()
	result, err := chromedp.Run(b.ctx, chromedp.Evaluate[any](script))
	require.NoError(t, err)
	return result
}

// waitFor polls a JavaScript expression until it is true.
func (b browserTab) waitFor(t *testing.T, condition string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		if b.evaluateScript(t, condition) != true {
			return fmt.Errorf("%s is false on the page:\n%s", condition, b.evaluateScript(t, "document.body.innerText"))
		}
		return nil
	})
}

func (b browserTab) waitForText(t *testing.T, selector, expected string) {
	t.Helper()
	b.waitFor(t, fmt.Sprintf("document.querySelector(%q).innerText.includes(%q)", selector, expected))
}

func (b browserTab) waitForRefresh(t *testing.T) {
	t.Helper()
	const sampleTime = `document.querySelector("h2 small").textContent`
	b.waitFor(t, fmt.Sprintf("%s != %q", sampleTime, b.evaluateScript(t, sampleTime)))
}
