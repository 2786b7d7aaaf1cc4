package history

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"strings"

	"github.com/shufflefair/shufflefair/internal/coflow"
	storev1 "github.com/shufflefair/shufflefair/proto/shufflefair/store/v1"
)

// A Record is one ended coflow, or a sum of tiny ones. It never changes once it is in a parcel, but see late.go.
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

func (o Owner) sign(r *Record) {
	r.Tenant, r.TenantNumber, r.TenantBranch = o.Name, uint32(o.Number), uint64(o.Branch)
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
	return !isCorrection(r) && (q.Owner == nil || *q.Owner == ownerOf(r)) && (q.Tenant == "" || q.Tenant == r.Tenant) &&
		r.EndedAt >= int64(q.Since) && (q.Until == 0 || r.BeganAt <= int64(q.Until)) &&
		(q.ID == 0 || uint64(q.ID) == r.Id) && (q.Name == "" || q.Name == r.Name && r.Id != 0 && !r.Inferred) &&
		(q.Application == "" || InApplication(pathOf(r), q.Application) || isSparksOwn(pathOf(r), q.Application)) &&
		(len(q.States) == 0 || slices.Contains(q.States, coflow.State(r.State))) &&
		(q.Text == "" || strings.Contains(strings.ToLower(r.Name), q.Text))
}

// mayBeHiddenIn reports whether a sum that the query does not match may have coflows that it would.
func (q *Query) mayBeHiddenIn(r *Record) bool {
	if q.Application == "" || !isMixed(r) {
		return false
	}
	rest := *q
	rest.Application = ""
	application := strings.TrimSuffix(q.Application, "/")
	return rest.Matches(r) && (r.Name == Others || !strings.Contains(application, "/") || strings.HasPrefix(application, r.Application+"/"))
}

// isMixed reports whether a sum has the coflows of runs or applications that were too many for sums of their own.
func isMixed(r *Record) bool {
	return r.Summed > 0 && (r.Name == Others || r.Name == r.Application+"/"+Others)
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

// The plugin writes a Spark application's name with a dash for each run of other characters, and keeps only its end.
var notPlain = regexp.MustCompile(`[^A-Za-z0-9._@-]+`)

const maxSparkName = 80

func asSparkName(application string) string {
	plain := notPlain.ReplaceAllString(application, "-")
	return plain[max(len(plain)-maxSparkName, 0):]
}

// isSparksOwn reports whether a coflow is of the Spark application that calls itself so.
func isSparksOwn(name, application string) bool {
	parts := partsOf(name)
	return parts[0] == "spark" && !strings.Contains(application, "/") && parts[1] == asSparkName(application)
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

func placeOf(r *Record) Place { return Place{r.BeganAt, cmp.Or(int64(r.Id), r.Stamp)} }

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

// inOrder sorts records for a list, and joins those that are about one coflow.
func inOrder(records []*Record) []*Record {
	slices.SortFunc(records, func(a, b *Record) int { return placeOf(b).compare(placeOf(a)) })
	each := records[:0]
	for _, r := range records {
		if last := len(each) - 1; last >= 0 && placeOf(each[last]) == placeOf(r) {
			each[last] = join(each[last], r)
		} else {
			each = append(each, r)
		}
	}
	return each
}
