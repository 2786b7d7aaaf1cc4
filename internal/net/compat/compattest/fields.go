package compattest

import (
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"time"

	"github.com/shufflefair/shufflefair/internal/net/compat"
)

// fields holds the numbers and strings in a value that are not zero, by their paths, such as "Hosts[0].Name".
type fields map[string]string

func fieldsOf(value any) fields {
	found := fields{}
	found.add("", reflect.ValueOf(value))
	return found
}

// add avoids the types' own String methods, whose wording is no part of any format.
func (f fields) add(path string, v reflect.Value) {
	switch kind := v.Kind(); {
	case !v.IsValid() || v.IsZero():
	case v.Type() == reflect.TypeFor[time.Time]():
		f[path] = v.Interface().(time.Time).UTC().Format(time.RFC3339Nano)
	case v.Type() == reflect.TypeFor[netip.AddrPort]():
		f[path] = v.Interface().(netip.AddrPort).String()
	case kind == reflect.Pointer || kind == reflect.Interface:
		f.add(path, v.Elem())
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			f.add(strings.TrimPrefix(path+"."+field.Name, "."), value)
		}
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() == reflect.Uint8:
		for _, element := range v.Seq2() {
			f[path] += fmt.Sprintf("%02x", element.Uint())
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range v.Len() {
			f.add(fmt.Sprintf("%s[%d]", path, i), v.Index(i))
		}
	case kind == reflect.String:
		f[path] = strings.Trim(fmt.Sprintf("%+q", v.String()), `"`)
	case kind == reflect.Bool:
		f[path] = "true"
	case v.CanInt():
		f[path] = fmt.Sprint(v.Int())
	case v.CanUint():
		f[path] = fmt.Sprint(v.Uint())
	default:
		f[path] = fmt.Sprint(v.Float())
	}
}

// Filled returns a value whose exported fields are all set, with one element in each list. Its numbers rise, so that two
// fields that were swapped differ, and ranges are in order. Pointers to the types of other modules stay nil.
func Filled[T any]() (value T) {
	new(filler).fill(reflect.ValueOf(&value).Elem())
	return value
}

type filler struct{ last uint16 }

func (f *filler) next() uint16 {
	f.last++
	return f.last
}

func (f *filler) fill(v reflect.Value) {
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[compat.Protocol](): // Any higher number would be refused.
		v.SetUint(uint64(compat.Newest))
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Unix(int64(f.next()), 0).UTC()))
	case v.Type() == reflect.TypeFor[netip.AddrPort]():
		v.Set(reflect.ValueOf(netip.AddrPortFrom(netip.IPv6Loopback(), f.next())))
	case kind == reflect.Pointer:
		if pkg := v.Type().Elem().PkgPath(); pkg == "" || strings.Contains(pkg, "shufflefair") {
			v.Set(reflect.New(v.Type().Elem()))
			f.fill(v.Elem())
		}
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() || field.Anonymous {
				f.fill(value)
			}
		}
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		f.fill(v.Index(0))
	case kind == reflect.Array:
		for _, element := range v.Seq2() {
			f.fill(element)
		}
	case kind == reflect.String:
		v.SetString(fmt.Sprint("text", f.next()))
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.Uint8:
		v.SetUint(uint64(1 + f.next()%255))
	default:
		v.Set(reflect.ValueOf(f.next()).Convert(v.Type()))
	}
}
