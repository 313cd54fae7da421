CREATE TYPE "public"."status" AS ENUM('draft');--> statement-breakpoint
CREATE TABLE "funds" (
	"id" integer PRIMARY KEY GENERATED ALWAYS AS IDENTITY (sequence name "funds_id_seq" INCREMENT BY 1 MINVALUE 1 MAXVALUE 2147483647 START WITH 1 CACHE 1),
	"name" varchar(50) NOT NULL,
	"code" smallint,
	"budget" numeric(14, 2) NOT NULL,
	"status" "status" DEFAULT 'draft' NOT NULL,
	"created" timestamp DEFAULT now() NOT NULL,
	CONSTRAINT "funds_name_unique" UNIQUE("name")
);
--> statement-breakpoint
CREATE TABLE "payments" (
	"id" uuid PRIMARY KEY DEFAULT gen_random_uuid() NOT NULL,
	"grant_id" integer NOT NULL,
	"amount" integer NOT NULL,
	"paid_at" timestamp with time zone NOT NULL,
	"memo" text
);
--> statement-breakpoint
CREATE TABLE "drafts" (
	"id" serial PRIMARY KEY NOT NULL,
	"fund_id" integer
);
--> statement-breakpoint
ALTER TABLE "drafts" ADD CONSTRAINT "drafts_fund_id_funds_id_fk" FOREIGN KEY ("fund_id") REFERENCES "public"."funds"("id") ON DELETE no action ON UPDATE no action;--> statement-breakpoint
CREATE INDEX "funds_by_code" ON "funds" USING btree ("code");--> statement-breakpoint
INSERT INTO "funds" ("name", "budget") VALUES ('Seeds', 40);
