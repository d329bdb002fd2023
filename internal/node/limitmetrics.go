package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wilhaven/qcmesh/internal/protocol/admission"
)

// limitCollector exports the overload policy. No metric names an identity, because the
// metrics port has no authentication.
type limitCollector struct{ policy *admission.Policy }

func (c limitCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c limitCollector) Collect(metrics chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	send := func(name, help string, kind prometheus.ValueType, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("qcmesh_limit_"+name, help, nil, labels), kind, value)
	}
	for _, usage := range c.policy.ListUsage() {
		labels := prometheus.Labels{"resource": usage.Resource.String()}
		send("capacity", "The amount of a resource that all identities share.", gauge, float64(usage.Capacity), labels)
		send("used", "The amount of a resource that identities hold.", gauge, float64(usage.Used), labels)
		send("largest_share", "The most that one identity holds of a resource.", gauge, float64(usage.LargestShare), labels)
		send("denials_total", "Attempts to exceed a share of a resource.", counter, float64(usage.DenialCount), labels)
	}
	send("congestion_certificates", "Undecided certificates from which heavy identities are held.", gauge, admission.MinHeavyOpenLimit, nil)
	send("identity_cpu_ratio", "Estimated CPU seconds that one identity may use per second beside others.", gauge, c.policy.GetCPULimit(), nil)
	send("paused_seconds_total", "Time for which identities were not read, summed over them.", counter, c.policy.GetPausedTime().Seconds(), nil)
}
