package verify

import (
	"regexp"
	"strings"

	"github.com/tallowmere/shotfs/internal/fsclient/sequence"
)

// frameDigitCount is the usual padding of frame numbers.
const frameDigitCount = 4

var (
	// transientNamePattern matches hidden files, and those that a save in progress or an editor leaves.
	transientNamePattern = regexp.MustCompile(`(?i)^\.|~$|\.(tmp|temp|part|partial|lock|bak)(\.[a-z][a-z0-9]*)?$|^thumbs\.db$`)
	// otherNumberPattern matches names whose number is a version, a UDIM tile or the task that wrote a log.
	otherNumberPattern = regexp.MustCompile(`(?i)(^|[^a-z])v\d+(\.[a-z][a-z0-9]*)+$|\.(tx|tex|rat)$|\.(log|rqlog|out|err|stdout|stderr)(\.gz|\.txt)?$`)
	// renderOutputPattern matches the extensions of images and of per-frame geometry and scene caches.
	renderOutputPattern = regexp.MustCompile(`(?i)\.(exr|sxr|dpx|cin|hdr|png|jpe?g|jp2|j2c|tiff?|tga|bmp|webp|iff|sgi|vdb|bgeo|abc|obj|ply|ass|ifd|rib|usd[ac]?)(\.(gz|sc))?$`)
	// auxiliaryDirectoryPattern matches directories that may be empty beside a pass.
	auxiliaryDirectoryPattern = regexp.MustCompile(`(?i)^\.|^_*(logs?|te?mp|scratch|cache)$`)
)

func parseFrameName(name string) (frame sequence.Frame, isFrame bool) {
	frame, hasNumber := sequence.ParseFrame(name)
	return frame, hasNumber && strings.HasPrefix(frame.Suffix, ".") && !transientNamePattern.MatchString(name) && !otherNumberPattern.MatchString(name)
}

func isRenderOutput(frame sequence.Frame) bool { return renderOutputPattern.MatchString(frame.Suffix) }

// hasFrameNumberStyle distinguishes the only frame of a pass, depth.1100.exr, from a still such as sh010.jpg.
func hasFrameNumberStyle(frame sequence.Frame) bool {
	return frame.DigitCount >= frameDigitCount && (frame.Prefix == "" || strings.HasSuffix(frame.Prefix, "."))
}
