package stripe

import (
	"bytes"
	"crypto/subtle"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
)

// The fingerprint of a fragment is the XOR of its runs of fingerprintSize bytes. The code is linear and works on each offset
// alone, so the fingerprints of a stripe form a stripe too. A volume can thus check parity without the other fragments.
// The size is prime, so that errors with the stride of a vector, a cache line or a page do not cancel.
const (
	fingerprintSize = 127
	// wideFingerprintSize is a first step, whose runs are long enough for vector instructions.
	wideFingerprintSize = 64 * fingerprintSize
)

func foldBytes(sum, data []byte) {
	for run := range slices.Chunk(data, len(sum)) {
		subtle.XORBytes(sum, sum, run)
	}
}

func computeFingerprint(fingerprint, data []byte) {
	var wide [wideFingerprintSize]byte
	foldBytes(wide[:], data)
	foldBytes(fingerprint, wide[:])
}

// ComputeFingerprints returns the concatenated fingerprints of the data fragments of a chunk with the given data.
func (l Layout) ComputeFingerprints(data []byte) []byte {
	fingerprints, length := make([]byte, l.GetRequiredCount()*fingerprintSize), l.GetFragmentLength(len(data))
	for index := 0; index*length < len(data); index++ {
		computeFingerprint(fingerprints[index*fingerprintSize:][:fingerprintSize], data[index*length:min((index+1)*length, len(data))])
	}
	return fingerprints
}

// VerifyFingerprint checks that data is fragment f of the stripe for which ComputeFingerprints returned fingerprints. It fails with KindCorrupt.
func (f Fragment) VerifyFingerprint(fingerprints, data []byte) error {
	if expected := f.GetRequiredCount() * fingerprintSize; len(fingerprints) != expected {
		return core.Errorf(core.KindCorrupt, "got %d bytes of fingerprints for %v, expected %d", len(fingerprints), f, expected)
	}
	encoder, err := f.getEncoder()
	if err != nil {
		return err
	}
	expected := slices.Collect(slices.Chunk(slices.Concat(fingerprints, make([]byte, int(f.ParityCount)*fingerprintSize)), fingerprintSize))
	if err := encoder.Encode(expected); err != nil {
		return err
	}
	var actual [fingerprintSize]byte
	if computeFingerprint(actual[:], data); !bytes.Equal(actual[:], expected[f.Index]) {
		return core.Errorf(core.KindCorrupt, "the writer has computed %v wrongly: test the memory of its machine", f)
	}
	return nil
}
