/** The step of the build that gives lambdas ordinary classes. */
package dev.braid.lambdas;
