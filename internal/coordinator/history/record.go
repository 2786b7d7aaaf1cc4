package history

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A Record is one ended coflow, or a sum of tiny ones. It never changes once it is in a parcel, but see amend.go.
type Record = storev1.HistoryRecord

// An Owner tells a tenant from every other that has had its name or its number.
type Owner struct {
	Name   string
	Number coflow.Tenant
	Branch coflow.Branch
}

func ownerOf(r *Record) Owner {
	return Owner{r.Tenant, coflow.Tenant(r.TenantNumber), coflow.Branch(r.TenantBranch)}
}

// A Query matches records. Whatever is unset matches all.
type Query struct {
	Owner        *Owner
	Tenant       string
	Since, Until coflow.Time // The coflow ran at some time between them.
	ID           coflow.ID
	Name         string
	Application  string // See InApplication.
	States       []coflow.State
	Text         string // a part of the name, in lower case
}

// Matches is the rule. A segment's indexes only narrow down what it is asked about.
func (q *Query) Matches(r *Record) bool {
	return (q.Owner == nil || *q.Owner == ownerOf(r)) && (q.Tenant == "" || q.Tenant == r.Tenant) &&
		r.EndedAt >= int64(q.Since) && (q.Until == 0 || r.BeganAt <= int64(q.Until)) &&
		(q.ID == 0 || uint64(q.ID) == r.Id) && (q.Name == "" || q.Name == r.Name && r.Id != 0 && !r.Inferred) &&
		(q.Application == "" || InApplication(pathOf(r), q.Application)) &&
		(len(q.States) == 0 || slices.Contains(q.States, coflow.State(r.State))) &&
		(q.Text == "" || strings.Contains(strings.ToLower(r.Name), q.Text))
}

// pathOf is what InApplication takes of a record.
func pathOf(r *Record) string {
	if r.Inferred {
		return r.Application
	}
	return r.Name
}

// InApplication reports whether a coflow's name begins with an application and a slash, or has it as one of its first three parts.
func InApplication(name, application string) bool {
	application = strings.TrimSuffix(application, "/")
	if rest, found := strings.CutPrefix(name, application); found && (rest == "" || rest[0] == '/') {
		return true
	}
	parts := partsOf(name)
	return application != "" && (slices.Contains(parts[:], application) || runOf(parts) == application)
}

func partsOf(name string) (parts [3]string) {
	for i := range parts {
		parts[i], name, _ = strings.Cut(name, "/")
	}
	return parts
}

// runOf returns the third part, less what the plugin adds to Spark's ID of an application.
func runOf(parts [3]string) string {
	if dash := strings.LastIndexByte(parts[2], '-'); parts[0] == "spark" && dash > 0 {
		return parts[2][:dash]
	}
	return parts[2]
}

// keyOf is how an index has a text. It is part of the stored format.
func keyOf(text string) int64 {
	if text == "" {
		return 0
	}
	return int64(int32(crc32.ChecksumIEEE([]byte(text))))
}

// QueryOf returns what the names of one query's coflows have in common.
func QueryOf(r *Record) string {
	path := pathOf(r)
	if slash := strings.LastIndexByte(path, '/'); slash > 0 && r.Id != 0 && !r.Inferred {
		return path[:slash]
	}
	return path
}

// A Place is a record's in a list, which has the highest first. Two leaders' records of one coflow have the same.
type Place struct{ BeganAt, Tie int64 }

func placeOf(r *Record) Place { return Place{r.BeganAt, cmp.Or(int64(r.Id), r.Revises, r.Stamp)} }

func (p Place) compare(other Place) int {
	return cmp.Or(cmp.Compare(p.BeganAt, other.BeganAt), cmp.Compare(p.Tie, other.Tie))
}

// String is empty for the zero Place, which stands before the first page and after the last.
func (p Place) String() string {
	if p == (Place{}) {
		return ""
	}
	return fmt.Sprintf("%d.%d", p.BeganAt, p.Tie)
}

// ParsePlace is the inverse of String.
func ParsePlace(text string) (p Place, valid bool) {
	_, _ = fmt.Sscanf(text, "%d.%d", &p.BeganAt, &p.Tie) // The comparison finds any error.
	return p, p.String() == text
}

// inOrder sorts records for a list. Of two that are about one coflow, it keeps the one that knows more.
func inOrder(records []*Record) []*Record {
	slices.SortFunc(records, func(a, b *Record) int {
		if order := placeOf(b).compare(placeOf(a)); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(revisedAt(b), revisedAt(a)), cmp.Compare(timesRemade(a), timesRemade(b)), cmp.Compare(b.Waited, a.Waited), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(b.Stamp, a.Stamp))
	})
	return slices.CompactFunc(records, func(a, b *Record) bool { return placeOf(a) == placeOf(b) })
}

func revisedAt(r *Record) int64 {
	if r.Revises == 0 {
		return 0
	}
	return r.Stamp
}

func timesRemade(r *Record) int {
	if r.Recovered {
		return 1
	}
	return 0
}
