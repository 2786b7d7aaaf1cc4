# Draws coordinator-cost.svg. Run it in this directory: gnuplot coordinator-cost.gnuplot
# Each row is one `shufflefair bench control --agents A --coflows C --duration 8s`.
# The first table's runs had --failover. The rows for 10,000 agents, and for 3,000 coflows (of 10 s), are medians of three.

# agents  leader_cores  leader_rss_mb  staleness p50, p99; with 1.5 coflows for each agent
$agents << END
500 1.35 91 9.5 23.6
1000 2.16 179 13.0 25.8
2000 3.82 272 15.2 42.1
4000 5.97 764 20.3 48.3
6000 7.71 1160 28.8 78.7
10000 10.06 1967 61.4 265
END

# coflows, and the same; with 2,000 agents
$coflows << END
750 3.29 175 13.4 24.6
3000 3.46 278 14.2 26.6
6000 3.99 418 15.6 28.8
12000 4.51 673 16.7 38.1
END

set terminal svg size 960,540 font "sans,13" background "white"
set output "coordinator-cost.svg"
set multiplot layout 2,3 title "The leader's cost and delay (emulated: real coordinators, synthetic agents; mostly single runs)"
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
    set yrange [5:1000]
    plot data using 1:4 title "median", data using 1:5 title "p99"
}
unset multiplot
