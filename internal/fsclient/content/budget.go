package content

import "context"

// RunUpload calls upload, for bytes that no Buffer has, within the pool's budget. onProgress follows
// the progress that upload reports, its success, and the progress of the uploads that it waits for.
func (p *Pool) RunUpload(ctx context.Context, target Target, byteCount int64, onProgress func(), upload func(recordProgress func()) error) error {
	budget := p.getUploadBudget(target)
	if err := budget.acquireBytes(ctx, byteCount, onProgress); err != nil {
		return err
	}
	defer budget.Release(byteCount)
	recordProgress := func() {
		budget.progress.Record()
		onProgress()
	}
	err := upload(recordProgress)
	if err == nil {
		recordProgress()
	}
	return err
}
