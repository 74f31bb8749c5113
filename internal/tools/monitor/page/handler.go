package page

import (
	"embed"
	"html/template"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

// The policy allows no inline script or style, so markup in a file name could do nothing even if it escaped.
const contentSecurityPolicy = "default-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'"

var (
	//go:embed page.html
	templateSource string
	//go:embed static
	staticFiles embed.FS

	pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
		"formatCount":  func(count uint64, noun string) string { return english.Plural(int(count), noun, "") },
		"join":         strings.Join,
		"loadHeadings": func() []string { return monitor.LoadHeadings },
		"formatRate":   func(bytesPerSecond float64) string { return humanize.SIWithDigits(8*bytesPerSecond, 1, "bit/s") },
		"formatTime":   func(value time.Time) string { return value.UTC().Format(time.DateTime) + " UTC" },
	}).Parse(templateSource))
)

// view is the data of page.html.
type view struct {
	*sample
	*details
	Path    string
	Results []lookupResult
}

// NewHandler serves the page at / and the metrics at /metrics.
func (p *Page) NewHandler() http.Handler {
	mux := monitor.NewMetricsHandler()
	mux.HandleFunc("GET /{$}", p.servePage)
	mux.Handle("GET /static/", http.FileServerFS(staticFiles))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isRebindingAttempt(request) {
			http.Error(writer, "on loopback, the page answers only to localhost or an IP address", http.StatusMisdirectedRequest)
			return
		}
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		mux.ServeHTTP(writer, request)
	})
}

// isRebindingAttempt detects a web site that resolves its own name to loopback in order to read the page.
func isRebindingAttempt(request *http.Request) bool {
	local, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	host := (&url.URL{Host: request.Host}).Hostname()
	return local != nil && local.IP.IsLoopback() && host != "localhost" && net.ParseIP(host) == nil
}

func (p *Page) servePage(writer http.ResponseWriter, request *http.Request) {
	select {
	case p.viewed <- struct{}{}:
	default:
	}
	data := view{sample: p.sample.Load(), details: p.details.Load(), Path: request.URL.Query().Get("path")}
	if time.Since(data.collectionTime) > maxDetailAge {
		data.details = &details{}
	}
	if data.Path != "" {
		data.Results = p.locatePath(request.Context(), data.Views, data.Path)
	}
	writer.Header().Set("Content-Type", "text/html; charset=utf-8")
	writer.Header().Set("Cache-Control", "no-store")
	if err := pageTemplate.Execute(writer, data); err != nil && request.Context().Err() == nil {
		slog.Warn("cannot send the status page", "error", err)
	}
}
