package protocol

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Delivery is a received envelope with its records unpacked. An Engine may receive it once.
type Delivery struct {
	Sender   core.SiteID
	envelope *pb.Envelope
	// records end before the first that failed with unpackError.
	records     []sizedRecord
	unpackError error
}

// NewDelivery prepares an envelope that site received directly from the site sender. It needs no Engine.
func NewDelivery(site, sender core.SiteID, envelope *pb.Envelope) Delivery {
	delivery := Delivery{Sender: sender, envelope: envelope}
	if core.SiteID(envelope.GetDestination()) != site {
		return delivery
	}
	for _, packed := range envelope.GetSegment().GetRecords() {
		record, err := core.UnpackRecord(packed)
		if err != nil {
			delivery.unpackError = err
			break
		}
		delivery.records = append(delivery.records, newSizedRecord(record))
	}
	return delivery
}
