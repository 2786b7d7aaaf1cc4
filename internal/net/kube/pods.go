package kube

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"net/url"
	"time"
)

// watchTime bounds one watch, and so how long a dead connection to the API can go unnoticed.
const watchTime = 5 * time.Minute

// A Pod is what says whose a pod's traffic is.
type Pod struct {
	Namespace, Name, ServiceAccount string
	Labels                          map[string]string
	Controller                      string // This names what has made the pod, such as a Spark driver, if anything has.
}

type metadata struct {
	Namespace, Name, UID, ResourceVersion string
	Labels                                map[string]string
	CreationTimestamp                     time.Time
	OwnerReferences                       []struct{ Name string }
}

type podObject struct {
	Metadata metadata
	Spec     struct {
		ServiceAccountName string
		HostNetwork        bool
	}
	Status struct {
		Phase  string
		PodIPs []struct{ IP netip.Addr }
	}
}

// FollowPods tells of a node's pods by address, at once and after each change. It returns nil when the watch has run its
// time, and should then be called again.
func (c *Client) FollowPods(ctx context.Context, node string, tell func(map[netip.Addr]Pod)) error {
	ctx, cancel := context.WithTimeout(ctx, watchTime+answerTimeout)
	defer cancel()
	var list struct {
		Metadata metadata
		Items    []podObject
	}
	query := url.Values{"fieldSelector": {"spec.nodeName=" + node}, "resourceVersion": {"0"}} // Version 0 spares etcd.
	err := c.get(ctx, "/api/v1/pods", query, func(body *json.Decoder) error { return body.Decode(&list) })
	if err != nil {
		return err
	}
	pods := map[string]podObject{}
	for _, pod := range list.Items {
		pods[pod.Metadata.UID] = pod
	}
	tell(byAddress(pods))

	query.Set("watch", "true")
	query.Set("resourceVersion", list.Metadata.ResourceVersion)
	query.Set("timeoutSeconds", fmt.Sprint(watchTime.Seconds()))
	return c.get(ctx, "/api/v1/pods", query, func(body *json.Decoder) error {
		for {
			var event struct {
				Type   string
				Object json.RawMessage
			}
			err := body.Decode(&event)
			if errors.Is(err, io.EOF) || event.Type == "ERROR" { // The second says that the list is too old.
				return nil
			}
			var pod podObject
			if err == nil {
				err = json.Unmarshal(event.Object, &pod)
			}
			if err != nil {
				return err
			}
			pods[pod.Metadata.UID] = pod
			if event.Type == "DELETED" {
				delete(pods, pod.Metadata.UID)
			}
			tell(byAddress(pods))
		}
	})
}

// byAddress gives each address to the newest pod that has not ended. An older one's status may still show it.
func byAddress(pods map[string]podObject) map[netip.Addr]Pod {
	found, since := map[netip.Addr]Pod{}, map[netip.Addr]time.Time{}
	for _, object := range pods {
		if object.Spec.HostNetwork || object.Status.Phase == "Succeeded" || object.Status.Phase == "Failed" {
			continue
		}
		m := object.Metadata
		pod := Pod{Namespace: m.Namespace, Name: m.Name, ServiceAccount: object.Spec.ServiceAccountName, Labels: m.Labels}
		if len(m.OwnerReferences) > 0 {
			pod.Controller = m.OwnerReferences[0].Name
		}
		for _, held := range object.Status.PodIPs {
			if !m.CreationTimestamp.Before(since[held.IP]) {
				found[held.IP], since[held.IP] = pod, m.CreationTimestamp
			}
		}
	}
	return found
}
