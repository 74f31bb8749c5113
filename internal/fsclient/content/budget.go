package content

import "context"

// RunUpload calls upload, for bytes that no Buffer has, within the pool's budget. upload reports its progress to onProgress.
func (p *Pool) RunUpload(ctx context.Context, target Target, byteCount int64, upload func(onProgress func()) error) error {
	budget := p.getUploadBudget(target)
	if err := budget.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer budget.Release(byteCount)
	defer budget.progress.Record()
	return upload(budget.progress.Record)
}
