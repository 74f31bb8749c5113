package devcluster

import (
	"bufio"
	"context"
	"net/http"
	"strconv"
	"strings"
)

// ReadMetric returns the value of a series, given as in the Prometheus text format, or zero if it does not exist yet.
func (p Process) ReadMetric(ctx context.Context, series string) (float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.MetricsAddress+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		if value, isMatch := strings.CutPrefix(lines.Text(), series+" "); isMatch {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, lines.Err()
}
