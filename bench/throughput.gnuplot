# Draws the search steps of the first row of docs/performance.md. Run it from the repository root.
$twinstore << END
19000 26
24700 42
26374 75
19000 34
24700 66
24700 155
21663 128
21663 71
20288 56
20288 65
19000 26
24700 143
24700 58
21663 95
21663 40
23132 42
END
$postgresql << END
17000 68
17000 16
19383 18
20697 16
17000 68
17000 5
22100 257
19383 7
20697 8
17000 8
22100 252
19383 6
20697 9
END
set terminal svg size 640,360 background "white"
set output "docs/images/throughput.svg"
set title "Uniform keys, two copies, no link (steps with infinite p99 are omitted)"
set xlabel "Offered tx/s"
set ylabel "p99, ms"
set logscale y
set xrange [16000:27000]
set key bottom right
plot $twinstore title "Twinstore" pointtype 7, $postgresql title "PostgreSQL" pointtype 4, 50 title "Limit" dashtype 2
