package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// publishMethod is what a publish script does around its manifest.
type publishMethod int

const (
	publishAlone publishMethod = iota
	publishRemotely
	publishIntoBurst
	// The remaining methods create a directory for the version, and put the manifest's first frame into it.
	publishByCopy
	publishByHardLink
	publishByDirectoryRename
	publishBySymlink
)

var (
	plainPublishMethods  = []publishMethod{publishAlone, publishAlone, publishAlone, publishRemotely}
	farmPublishMethods   = []publishMethod{publishAlone, publishIntoBurst, publishAlone, publishRemotely}
	studioPublishMethods = []publishMethod{
		publishAlone, publishIntoBurst, publishByCopy, publishRemotely, publishByHardLink, publishIntoBurst, publishByDirectoryRename, publishBySymlink,
	}
)

const (
	publishedFrameName = "frame.exr"
	// assetCount is the number of `latest` links that a publisher flips in turn.
	assetCount = 16
)

// publishScript is one publish. Every worker derives the same from its index. Paths are relative to a client.
type publishScript struct {
	method       publishMethod
	owner        int // Index of the site that owns the manifest's directory.
	manifestPath string
	linkPath     string // Of `latest`.
}

func (r *deliverRun) newPublishScript(index int) publishScript {
	methods := map[string][]publishMethod{MixPlain: plainPublishMethods, MixFarm: farmPublishMethods, MixStudio: studioPublishMethods}[r.options.Mix]
	publisher, round := index%len(r.sites), index/len(r.sites)
	script := publishScript{method: methods[round%len(methods)], owner: publisher}
	directory := r.getManifestDirectory(publisher, publisher)
	switch {
	case script.method == publishRemotely:
		script.owner = chooseRemoteOwner(publisher)
		directory = r.getManifestDirectory(publisher, script.owner)
	case script.method == publishIntoBurst:
		burst := r.sequences[len(r.sites)]
		script.owner, directory = burst.owner, burst.directory
	case script.hasVersionDirectory():
		script.linkPath = filepath.Join(directory, fmt.Sprintf("latest-%d-%d", r.nameIndex, round/len(methods)%assetCount))
		directory = filepath.Join(directory, fmt.Sprintf("v%d-%09d", r.nameIndex, index))
	}
	script.manifestPath = filepath.Join(directory, fmt.Sprintf("manifest-%d-%d.json", r.nameIndex, index))
	return script
}

func (s publishScript) hasVersionDirectory() bool { return s.method >= publishByCopy }

func (s publishScript) getDirectory() string { return filepath.Dir(s.manifestPath) }

// getStagingDirectory returns the directory into which the script writes.
func (s publishScript) getStagingDirectory() string {
	if s.method == publishByDirectoryRename {
		return s.getDirectory() + ".tmp"
	}
	return s.getDirectory()
}

// prepareVersion runs the steps before the manifest, at the client whose directory is root.
func (r *deliverRun) prepareVersion(ctx context.Context, script publishScript, root string, frames frameRange) error {
	if !script.hasVersionDirectory() {
		return nil
	}
	directory := filepath.Join(root, script.getStagingDirectory())
	if err := os.Mkdir(directory, directoryMode); err != nil || frames.Count == 0 {
		return err
	}
	release, err := r.sequences[frames.First.Sequence].site.claimFrame(ctx, frames.First)
	if err != nil {
		return err
	}
	defer release()
	sourcePath, path := filepath.Join(root, r.getFramePath(frames.First)), filepath.Join(directory, publishedFrameName)
	if script.method == publishByHardLink {
		return os.Link(sourcePath, path)
	}
	return copyFile(sourcePath, path)
}

func copyFile(sourcePath, path string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}

// publishVersion runs the steps from the manifest's create to the end.
func (s publishScript) publishVersion(root string, frames frameRange) error {
	manifest := encodeManifest(s.manifestPath, frames)
	if s.method == publishByDirectoryRename {
		staging := filepath.Join(root, s.getStagingDirectory())
		if err := os.WriteFile(filepath.Join(staging, filepath.Base(s.manifestPath)), manifest, fileMode); err != nil {
			return err
		}
		return os.Rename(staging, filepath.Join(root, s.getDirectory()))
	}
	if err := writeManifest(filepath.Join(root, s.manifestPath), manifest); err != nil || s.method != publishBySymlink {
		return err
	}
	linkPath := filepath.Join(root, s.linkPath)
	temporaryPath := linkPath + "." + filepath.Base(s.getDirectory())
	if err := os.Symlink(filepath.Base(s.getDirectory()), temporaryPath); err != nil {
		return err
	}
	return os.Rename(temporaryPath, linkPath)
}

// verifyVersion checks, at a reader of the manifest, what else the script has published.
func (r *deliverRun) verifyVersion(ctx context.Context, script publishScript, root string, frames frameRange) error {
	if script.hasVersionDirectory() && frames.Count > 0 {
		if err := r.readUntilCorrect(ctx, func() error {
			_, err := verifyContent(filepath.Join(root, script.getDirectory(), publishedFrameName), r.newFrameHeader(frames.First, frames.Generation))
			return err
		}); err != nil {
			return err
		}
	}
	if script.method != publishBySymlink {
		return nil
	}
	return retryWhile(ctx, isDelayed, func() error { // The link follows the manifest.
		target, err := os.Readlink(filepath.Join(root, script.linkPath))
		if expected := filepath.Base(script.getDirectory()); err == nil && target < expected {
			return fmt.Errorf("%w: %s points to %s, expected %s", errStale, script.linkPath, target, expected)
		}
		return convertToDangling(err)
	})
}
