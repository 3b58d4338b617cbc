/** Running a partition over consecutive windows, as its input arrives. */
package dev.braid.replica.run;
