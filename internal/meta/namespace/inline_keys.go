package namespace

// GetFirstInlineKey returns a key below which no value has ever had bytes of a file. The convergent
// tables are below it, so erasing deleted inline bytes from a disk need not rewrite the namespace.
func GetFirstInlineKey() []byte { return endConvergentTables.makeKey() }
