# Draws the search steps of the first row of performance-0.1.md. Run it from the repository root.
$twinstore << END
33000 36
42900 46
48914 233
45808 161
45808 99
33000 40
42900 49
48914 155
45808 86
45808 135
33000 45
42900 48
48914 135
48914 149
45808 71
45808 191
END
$postgresql << END
17000 10
19383 10
20697 14
17000 5
22100 262
19383 7
20697 15
17000 7
19383 7
20697 11
END
set terminal svg size 640,360 background "white"
set output "journal/measurements/throughput.svg"
set title "Uniform keys, two copies, no link (steps with infinite p99 are omitted)"
set xlabel "Offered tx/s"
set ylabel "p99, ms"
set logscale y
set xrange [0:52000]
set key bottom right
plot $twinstore title "Twinstore" pointtype 7, $postgresql title "PostgreSQL" pointtype 4, 50 title "Limit" dashtype 2
