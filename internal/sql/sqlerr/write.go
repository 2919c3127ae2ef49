package sqlerr

// These are MySQL's errors for a row that cannot be written.
var (
	RowNotFound    = Code{1032, "HY000"}
	NotNull        = Code{1048, "23000"}
	Duplicate      = Code{1062, "23000"}
	OutOfRange     = Code{1264, "22003"}
	NoDefault      = Code{1364, "HY000"}
	TableInUse     = Code{1442, "HY000"}
	HasChildren    = Code{1451, "23000"}
	NoParent       = Code{1452, "23000"}
	CannotTruncate = Code{1701, "42000"}
	MissingIndex   = Code{1822, "HY000"}
	CascadeTooDeep = Code{3008, "HY000"}
	CheckFailed    = Code{3819, "HY000"}
)
