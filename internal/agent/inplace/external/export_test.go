package external

const ReleasedLayout = releasedLayout

type (
	SharedTerms   = bpfTerms
	SharedAccount = bpfAccount
)
