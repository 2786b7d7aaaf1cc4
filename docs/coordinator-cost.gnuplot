# Draws coordinator-cost.svg. Run it in this directory: gnuplot coordinator-cost.gnuplot
# Each row is one `shufflefair bench control --agents A --coflows C --duration 8s`.
# The first table's runs had --failover, and the second table borrows its row for 3,000 coflows from the first.

# agents  leader_cores  leader_rss_mb  staleness p50, p99; with 1.5 coflows for each agent
$agents << END
500 1.37 115 11.8 26.6
1000 2.46 202 11.9 28.3
2000 4.88 381 16.3 53.9
3000 5.66 500 22.0 123
4000 6.96 678 37.3 222
6000 7.37 1017 164 3221
10000 9.16 2095 1400 19700
END

# coflows, and the same; with 2,000 agents
$coflows << END
750 3.73 215 11.1 28.5
3000 4.88 381 16.3 53.9
6000 4.83 519 16.0 81.1
12000 4.12 859 51.8 235
END

set terminal svg size 960,540 font "sans,13" background "white"
set output "coordinator-cost.svg"
set multiplot layout 2,3 title "The leader's cost and delay (emulated: real coordinators, synthetic agents; one run for each point)"
set grid linecolor "#dddddd"
set border 3
set tics nomirror
set key left top reverse Left
set style data linespoints
set linetype 1 linecolor "#2563eb" linewidth 2 pointtype 7 pointsize 0.6
set linetype 2 linecolor "#ea580c" linewidth 2 pointtype 7 pointsize 0.6

do for [row in "agents coflows"] {
    data = "$" . row
    set xlabel row . (row eq "agents" ? ", with 1.5 coflows each" : ", on 2,000 agents")
    set xrange [0:(row eq "agents" ? 10500 : 12500)]
    set xtics 3000
    unset logscale y
    set yrange [0:*]
    set ylabel "cores"
    plot data using 1:2 notitle
    set ylabel "memory, MB"
    plot data using 1:3 notitle
    set ylabel "staleness, ms"
    set logscale y
    set yrange [5:50000]
    plot data using 1:4 title "median", data using 1:5 title "p99"
}
unset multiplot
